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

// The command has looked before the follower began that build.
func TestAStandbyIsNotPromotedUnderAFollowerThatIsBuildingAUniqueIndex(t *testing.T) {
	w := worldWithIndex(t, true)
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_FollowBackup{FollowBackup: &api.FollowBackup{Following: &api.Following{Backup: 1, Follower: 1}}}}))
	l := w.leader.(*leader)
	promote := func(state api.Index_State) *api.Error {
		l.change(func(e *edit) {
			following, orders := e.role().Following, e.table(w.orders().Id)
			following.Cuts, following.WholeInEra = []*api.ReachedCut{{CutUs: 1}}, l.ahead.History().CatalogEra()
			orders.Standby, orders.Indexes[0].State = &api.StandbyTable{Follower: 1}, state
		})
		return l.promote(l.edit(), &api.Promote{Epoch: 1})
	}
	w.refused(promote(api.Index_BUILDING), api.Error_CONDITION_FAILED)
	w.must(promote(api.Index_READY))
}
