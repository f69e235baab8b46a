package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// TestNoWriteFailsOrRepeatsWhileNodesDo makes these faults on real processes, but must raise --shed-after, since those
// may be short of CPU. Here the nodes keep the default, and nothing but the faults could make them refuse.
func TestAKillOrAFreezeAloneRefusesNoWrite(t *testing.T) {
	t.Parallel()
	w, load := worldWithTables(t, *first, 3)
	var insert func(id int64)
	insert = func(id int64) {
		if load.stopped {
			return
		}
		c := w.newClient("paced")
		c.timeout = time.Minute
		put := load.newWrite(api.WriteRequest_PUT, orders, fields{"id": id}, fields{})
		load.running++
		c.write(put, func(reply *api.WriteReply) {
			if load.running--; reply == nil {
				w.fail("write %d has failed", id)
			}
		})
		w.after(time.Second/300, func() { insert(id + 1) })
	}
	insert(firstBusyOrder)
	w.sleep(time.Second)
	w.machines[0].keepDown(time.Second, false)
	w.sleep(3 * time.Second)
	w.machines[1].freeze(time.Second)
	w.sleep(3 * time.Second)
	load.stopped = true
	w.await("the writes to end", func() bool { return load.running == 0 })
}
