package rejoin

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The node of a promoted replica may keep its unlisted forerunner, and answers in its place only if it is invited to.
func TestAFirstGroupInvitesAnAnswerForAReplicaWhosePromotionIsLogged(t *testing.T) {
	s, promoted := resume(1, nil), &api.Member{Replica: 4, Node: 4}
	s.recover(Start{Changes: Changes{Promoted: []*wire.GroupChange{{Member: promoted}}}})
	if s.listedBy(Facts{Group: &wire.Group{Voters: []*api.Member{{Replica: 1, Node: 1}}, Index: 1}}, promoted.Replica) == 0 {
		t.Error("it would wait for good")
	}
}
