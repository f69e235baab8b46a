package unique

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func part(after api.LSN, from, next string, at api.LSN, copied ...*wire.Ancestor) *wire.PendingValues {
	return &wire.PendingValues{Scan: &wire.RecordScan{After: after, From: []byte(from)}, NextKey: []byte(next), MoreAfter: at, Copied: copied}
}

func TestTheChangeLogTakesOverWhereTheOldestPartOfAScanWasRead(t *testing.T) {
	var p progress
	for i, c := range []struct {
		said *wire.PendingValues
		next bool
	}{
		{part(5, "m", "", 30), false},
		{part(5, "", "g", 20), true},
		{part(5, "", "k", 25), false},
		{part(5, "m", "", 30), false},
		{part(5, "g", "m", 12), true}, // The replica has restarted.
		{part(5, "m", "", 30), true},
		{part(5, "", "g", 20), false},
	} {
		if p.takePart(c.said) != c.next {
			t.Fatalf("part %d is taken: %t", i, !c.next)
		}
	}
	if p.scan != nil || p.through != 12 {
		t.Errorf("the report goes on from %+v", p)
	}
}

func TestAScanCoversOnlyTheAncestorsThatEachOfItsPartsHad(t *testing.T) {
	kept, lost, later := &wire.Ancestor{Shard: 1, Last: 7}, &wire.Ancestor{Shard: 2, Last: 7}, &wire.Ancestor{Shard: 3, Last: 7}
	p := progress{scan: &wire.RecordScan{}, whole: true}
	p.takePart(part(0, "", "g", 20, kept, lost))
	p.takePart(part(0, "g", "", 20, kept, later))
	if left := p.unscanned([]*wire.Ancestor{kept, lost, later}); len(left) != 2 || left[0] != lost || left[1] != later {
		t.Errorf("these are still to be accounted for: %v", left)
	}
}
