package mend

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
)

// Only an anchor just where the logs part is sure to be in the asker's log, and to be followed by something that it
// lacks.
func TestALenderFindsWhereTwoLogsPart(t *testing.T) {
	store, err := raftlog.Open(raftlog.Config{FS: vfs.NewMem(), Dir: "/log"})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	writer, rng := store.NewWriter(), rand.New(rand.NewPCG(1, 1))
	// The two never go on in the same new term.
	extend := func(terms []uint64, entries int, parity uint64, mayStay bool) []uint64 {
		for i := range entries {
			term := terms[len(terms)-1]
			if i == 0 && !mayStay || rng.IntN(4) == 0 {
				term += 1 + (term+1+parity)%2
			}
			terms = append(slices.Clip(terms), term)
		}
		return terms
	}
	logOf := func(id uint64, terms []uint64, base int) *raftlog.Log {
		log := writer.Create(id)
		log.Reset(uint64(base), terms[base])
		for index := base + 1; index < len(terms); index++ {
			log.Append([]*raftpb.Entry{{Index: new(uint64(index)), Term: &terms[index]}})
		}
		return log
	}
	for round := range uint64(500) {
		shared := extend([]uint64{1}, 1+rng.IntN(12), 0, true)
		parting, askerStays := len(shared)-1, rng.IntN(2) == 0
		base := rng.IntN(len(shared))
		asker := logOf(2*round+1, extend(shared, rng.IntN(8), 0, askerStays), base)
		lender := logOf(2*round+2, extend(shared, 1+rng.IntN(8), 1, !askerStays), rng.IntN(len(shared)))
		if got := lastShared(lender, termEnds(asker, uint64(base))); got.GetIndex() != uint64(parting) || uint64(got.GetTerm()) != shared[parting] {
			t.Fatalf("round %d: the logs part after entry %d, and not after %v", round, parting, got)
		}
	}
}
