package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestALeaderThatHasOnlyItsOwnClockDatesNothingThatOthersRelyOn(t *testing.T) {
	follow := func(w *world) {
		w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_FollowBackup{FollowBackup: &api.FollowBackup{Following: &api.Following{Backup: 1, Follower: 1}}}}))
	}
	for name, c := range map[string]struct {
		prepare func(*world) *wire.CatalogRequest
		datedUs func(*world) int64
	}{
		"a promotion": {func(w *world) *wire.CatalogRequest {
			follow(w)
			return w.request(&api.AlterRequest{Change: &api.AlterRequest_Promote{Promote: &api.Promote{Epoch: 1, AcceptPartialCut: true}}})
		}, func(w *world) int64 { return w.view().Role().PromotedUs }},
		"a demotion": {func(w *world) *wire.CatalogRequest {
			return w.request(&api.AlterRequest{Change: &api.AlterRequest_Demote{Demote: &api.Demote{}}})
		}, func(w *world) int64 { return w.view().Role().Demotion.SinceUs }},
		"a standby's cut": {func(w *world) *wire.CatalogRequest {
			follow(w)
			return &wire.CatalogRequest{Op: &wire.CatalogRequest_Progress{Progress: &api.Progress{Standby: &api.StandbyStep{Follower: 1, CutUs: 1, TokensOfUs: new(int64(1))}}}}
		}, func(w *world) int64 { return w.view().Role().Following.Cuts[0].ReachedUs }},
		"a table that is made beside a backup": {func(w *world) *wire.CatalogRequest {
			w.do(w.setHold(&api.SetChanges{NewTables: true}, time.Minute*10))
			return w.createTable("others", 1)
		}, func(w *world) int64 { return w.view().TableNamed("others").Definitions[0].SinceUs }},
		"a drop": {func(w *world) *wire.CatalogRequest {
			return w.dropTable("orders")
		}, func(w *world) int64 { return w.machine.inherited("orders").NameFreedMs * 1000 }},
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithOrders(t, 3)
			req := c.prepare(w)
			w.untoldError = -time.Hour
			w.send(req)
			w.run(4 * time.Second)
			w.untoldError = 0
			w.do(req)
			if off := time.UnixMicro(c.datedUs(w)).Sub(env{w}.Wall()); off.Abs() > time.Minute {
				t.Errorf("its date is %v off", off)
			}
		})
	}
}
