package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// cutOff parts a shard from the catalog and from all other shards. It keeps its majority, and clients still reach it.
func (s *scenario) cutOff(sh *shardtest.Shard) {
	sh.View = s.View()
	s.Hold(of(sh, func(step *shardtest.Step) bool { return step.From != step.To }))
}

// The shard never hears that its build is replaced, so it answers from the records that it carries while its lease lasts.
func TestACutOffShardOfAUniqueIndexThatIsRebuiltGivesNoOldPassword(t *testing.T) {
	for after := time.Duration(0); after <= 2*wire.SourceLeaseTime; after += wire.SourceLeaseTime / 8 {
		t.Run(after.String(), func(t *testing.T) {
			s, emails := annSignedUp(t)
			s.cutOff(emails.shard())
			emails.lookUp("a@x").succeedsAtOnce().shows("ann") // So it needs nobody else.
			emails.rebuild()
			s.Run(after)

			version := s.put("ann", `"email":"a@x","password":"new"`).version()
			if login := emails.lookUp("a@x"); login.code() == ok {
				got := login.shows("ann").reply.GetQuery().Versions[0]
				s.expect(got == version, "a stale login has version %d, after %d was acknowledged", got, version)
			}
		})
	}
}

// The restored shard serves, and makes fewer writes than it has lost, then as many, and then more.
func TestACutOffIndexThatIsAheadOfItsRestoredTablePassesNoNewToken(t *testing.T) {
	lostHistories(t, func(t *testing.T, beforeLostWrites func(*scenario)) {
		s := begin(t)
		orders, ids := s.ready(openOrders()), s.neighbours("ann", 16)
		kept := s.open(ids[0], 0).token()
		restore := s.home("ann").BackUp()
		beforeLostWrites(s)
		var lost string
		for i, id := range ids[1:6] {
			lost = s.open(id, 1+i).token()
		}
		orders.list(lost).shows(ids[:6]...)

		s.cutOff(orders.shard())
		restore()
		s.Run(wire.SourceLeaseWait)
		for i, id := range ids[6:] {
			// A page of another merchant has no row to check at the table, so only the token can hold it back.
			token := s.put(id, `"merchant":2,"open":true,"at":%d`, i).token()
			page := func(tokens ...string) *call {
				return orders.query(&api.QueryRequest{Match: doc(`"merchant":2`), Tokens: tokens})
			}
			page(kept).shows()
			page(token).gets(api.Error_NOT_CURRENT)
			page(kept, token).gets(api.Error_NOT_CURRENT)
		}
	})
}
