package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

func TestANodeWhoseDiskHangsIsReplacedButStillGetsTheNews(t *testing.T) {
	w := worldWithOrders(t, 4)
	hung := w.nodes[1]
	hung.diskStuck = true
	w.run(downAfter + time.Second)
	w.hasProblem("Down: node n2.")
	w.until("away", func() bool { return w.view().Node(2).State == api.Node_AWAY })
	w.rest()
	w.holds(2, 0, 0)

	hung.diskStuck = false
	w.rest()
	w.holds(2, 9, 10)
}
