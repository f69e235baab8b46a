package pebblekv

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCompactionsEndTheirTablesOnlyWhereALargeFamilyBegins(t *testing.T) {
	t.Parallel()
	e, err := Open(Config{FS: vfs.NewMem(), Dir: "data"})
	must(t, err)
	defer e.Close()
	s, random, value := e.Space(1), rand.NewChaCha8([32]byte{}), make([]byte, 10_000)
	rows := map[byte]int{'a': 2, 'b': 2, 'j': 220, 'k': 2, 'r': 220}
	for range 2 { // A single flush would go to the last level as it is.
		for first, count := range rows {
			for n := range count {
				_, _ = random.Read(value)
				s.Set(binary.BigEndian.AppendUint32([]byte{first}, uint32(n)), value)
			}
		}
		s.Commit()
		e.Flush()
	}
	all, _ := storedRange(1, nil, nil)
	must(t, e.db.Compact(t.Context(), all.lower, all.upper, false))

	levels, err := e.db.SSTables()
	must(t, err)
	for _, table := range levels[len(levels)-1] {
		first, last := table.Smallest.UserKey[prefixBytes], table.Largest.UserKey[prefixBytes]
		if first < 'j' && last >= 'j' || first < 'r' && last >= 'r' || first == 'b' || first == 'k' {
			t.Errorf("a table goes from family %c to family %c", first, last)
		}
	}
	if e.Drop(1); len(e.families.credit)+len(e.families.large) > 0 {
		t.Error("the families of a dropped space are still known")
	}
}
