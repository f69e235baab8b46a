package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// follow asks for the changes of one record since an earlier answer, which may be nil.
func (s *scenario) follow(id string, last *api.Followed) *call {
	key, _ := schema.Key(s.table, doc(`"id":%q`, id))
	hash := schema.RecordHash(s.table, key)
	scan := &api.ScanRequest{Span: &api.HashSpan{First: hash, Last: hash}, Follow: &api.Follow{Reader: 1, From: last.GetTo()}}
	return s.submit(s.home(id), &wire.Request{Op: &wire.Request_Scan{Scan: scan}})
}

func (c *call) followed() *api.Followed { return c.succeeds().reply.GetScan().GetFollowed() }

func TestAFollowedShardWaitsForItsPartOfATransaction(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":1`).succeeds()
	s.put("bob", `"n":1`).succeeds()
	ann, bob := s.follow("ann", nil).followed(), s.follow("bob", nil).followed()
	undecided := s.Hold(commits(s.home("ann")))
	s.transact("ann", 1, addOne("ann"), addOne("bob"))
	undecided.Await()
	waiting := s.follow("bob", bob)
	s.Run(moment)
	undecided.Release()
	bob = waiting.followed()
	ann = s.follow("ann", ann).followed()
	s.expect(len(ann.Changes) == 1 && len(bob.Changes) == 1, "the shards tell %v and %v", ann, bob)
	s.expect(string(ann.Changes[0].Transaction) == string(bob.Changes[0].Transaction), "they name different transactions")
}

func TestAFailoverEndsOnlyAFollowingThatHasMissedAChange(t *testing.T) {
	s := begin(t)
	s.put("ann", `"n":1`).succeeds()
	at := s.follow("ann", nil).followed()
	s.home("ann").FailOver()
	s.Run(time.Second)
	at = s.follow("ann", at).followed()
	s.delete("ann").succeeds()
	changes := s.follow("ann", at).followed().Changes
	s.expect(len(changes) == 1 && len(changes[0].Record) == 0, "a delete comes as %v", changes)
	s.home("ann").FailOver()
	s.Run(time.Second)
	s.follow("ann", at).gets(api.Error_CURSOR_EXPIRED)
}

// The follower's writes name no transactions. A demoted cluster has only its own.
func TestAStandbysChangesCannotBeFollowed(t *testing.T) {
	s := begin(t)
	s.table.Standby = &api.StandbyTable{}
	s.Publish(s.table)
	s.Run(time.Second)
	at := s.follow("ann", nil).followed()
	s.table.Standby.Follower = 7
	s.Publish(s.table)
	s.Run(time.Second)
	s.follow("ann", at).gets(api.Error_NOT_CURRENT)
}
