package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestACopyEarnsTimeOnlyForItself(t *testing.T) {
	const parent, first, second = 1, 2, 3
	table := &api.Table{Steps: []*api.ReshardStep{{Parents: []*api.Range{{Shard: parent}}, Children: []*api.Range{{Shard: first}, {Shard: second}}}}}
	upTo := func(cursor byte) *wire.Pulled {
		return &wire.Pulled{To: &wire.Copy{Parent: parent, Cursor: []byte{cursor}}}
	}
	for name, c := range map[string]struct {
		pull    func(round byte) *wire.Pulled
		excused bool
	}{
		"advances":         {upTo, true},
		"stands still":     {func(byte) *wire.Pulled { return upTo(1) }, false},
		"goes in a circle": {func(round byte) *wire.Pulled { return upTo(round % 10) }, false},
		"begins again":     {func(byte) *wire.Pulled { return &wire.Pulled{} }, false},
	} {
		w := newWorld(1, Trace{})
		w.resharding = &resharding{pullRows: tinyPulls}
		copies := w.watchCopies()
		for round := range byte(50) {
			w.now += time.Second
			copies.notePull(first, upTo(round))
			copies.notePull(second, c.pull(round))
		}
		if copies.excuses(table) != c.excused {
			t.Errorf("one copy advances and the other %s, and excused is %v", name, !c.excused)
		}
	}
}
