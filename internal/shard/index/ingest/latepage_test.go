package ingest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A page that ends at its caller's own write lies beyond the top-N cache once it has waited while 128 others were made.
// Its leader is then behind, and so has the most changes to go through. The wait thus makes the work, and the work the wait.
func TestAPageThatMissesTheCacheCostsNoMoreAtALeaderThatIsBehind(t *testing.T) {
	const rows = 50
	comparisons := func(mutations int) (count int) {
		in, b := &Ingester{}, &batch{}
		for i := range uint32(mutations) {
			b.feed.Mutations = append(b.feed.Mutations, &wire.Mutation{Op: wire.Mutation_PUT, Key: binary.BigEndian.AppendUint32([]byte{1}, i*0x9e3779b1)})
		}
		in.queue.batches, in.queue.admitted = []*batch{b}, 1
		for range 2 { // The first page may prepare for those that follow.
			count = 0
			changes := in.unapplied([]byte{1}, []byte{2}, func(a, b []byte) int { count++; return bytes.Compare(a, b) })
			for range rows {
				changes.take()
			}
		}
		return count
	}
	var broken error
	if usual, behind := comparisons(2*rows), comparisons(maxAdmittedMutations); behind > 2*usual {
		broken = fmt.Errorf("a page takes %d comparisons, where it usually takes %d", behind, usual)
	}
	xfail.Known(t, "the busiest value's pages get dearer as its leader falls behind", broken)
}
