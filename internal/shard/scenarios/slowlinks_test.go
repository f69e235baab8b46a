package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestALargeTransactionIsSentOnlyOnceOverSlowLinks(t *testing.T) {
	s, text, attempts := begin(t), strings.Repeat("x", 150_000), map[uint64]bool{}
	held := s.Hold(sent(func(r *wire.Request) bool {
		if txnStep(r) {
			attempts[r.GetTxnStep().Id.Sequence] = true
		}
		return txnStep(r)
	}))
	both := s.transact("ann", 1, putOf("ann", `"text":%q`, text), putOf("bob", `"text":%q`, text))
	held.Await()
	s.Run(1500 * time.Millisecond)
	held.Release()
	both.succeeds()
	s.expect(len(attempts) == 1, "it was sent %d times", len(attempts))
}
