package catalog

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// The follower has yet to drop the tables that the cluster had before it was demoted.
func TestAFormerPrimaryThatIsPromotedAtOnceKeepsItsFeeds(t *testing.T) {
	w := worldWithOrders(t, 3)
	alter := func(req *api.AlterRequest) { w.do(w.request(req)) }
	epoch := func() uint64 { return w.view().Role().GetEpoch() }
	alter(&api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: &api.SetChanges{Table: "orders", Retention: &api.ChangeRetention{KeepS: 86400}}}})
	before := w.orders().Changes
	alter(&api.AlterRequest{Change: &api.AlterRequest_Demote{Demote: &api.Demote{Epoch: epoch()}}})
	alter(&api.AlterRequest{Change: &api.AlterRequest_FollowBackup{FollowBackup: &api.FollowBackup{Epoch: epoch(), Following: &api.Following{Backup: 1, Follower: 1}}}})
	alter(&api.AlterRequest{Change: &api.AlterRequest_Promote{Promote: &api.Promote{Epoch: epoch(), AcceptPartialCut: true}}})
	if after := w.orders().Changes; before == nil || !after.EqualVT(before) {
		t.Errorf("the feed was %v, and is %v", before, after)
	}
}
