package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The old segment finds that the row has left it, and the new one has yet to hear of the row.
func TestTheSegmentsOfAnIndexHaveARowThatHasJustChangedItsValue(t *testing.T) {
	s, def := begin(t), openOrders()
	def.CheckOnRead = true
	orders := s.ready(def)
	rowsIn := func(segments uint32) (rows int) {
		for i := range segments {
			scan := &api.ScanRequest{Span: schema.Segment(i, segments), Inexact: true}
			rows += len(s.submit(orders.shard(), &wire.Request{Op: &wire.Request_Scan{Scan: scan}}).succeeds().reply.GetScan().Records)
		}
		return rows
	}
	s.open("ann", 1).succeeds()
	s.Run(time.Second)
	s.expect(rowsIn(64) == 1, "the segments lack a row that stands still")
	s.holdFeeds()
	s.put("ann", `"merchant":2,"open":true,"at":1`).succeeds()
	s.expect(rowsIn(1) == 1, "a single segment lacks the row")
	var lacking error
	if rowsIn(64) == 0 {
		lacking = errors.New("the row is in no segment")
	}
	xfail.Known(t, "the segments of an inexact scan can lack a row that has just changed its value", lacking)
}
