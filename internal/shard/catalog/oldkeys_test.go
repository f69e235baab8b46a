package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// silent is a catalog that answers nobody.
type silent struct{ shard.Leader }

func (silent) Serve(r *shard.Request) { r.Reply(unavailable()) }
func (silent) Tick()                  {}

func TestRebootedNodesDoNotVouchForEachOthersKeys(t *testing.T) {
	w := newWorld(t, 3)
	key := &api.APIKey{Name: "shop", Hash: auth.Hash("secret"), Grants: []*api.Grant{{Table: "orders", Right: api.Grant_READ}}}
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}}))
	backup := w.view()
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: "shop"}}))

	w.leader = silent{}
	intact, restored := w.nodes[0], w.nodes[1:]
	intact.stop()
	for _, n := range restored {
		n.view, n.saved, n.keysConfirmed = backup, backup.Whole(), false
		n.restart()
	}
	w.run(time.Minute)
	if restored[0].keysConfirmed || restored[1].keysConfirmed {
		t.Fatal("an old copy of the keys was confirmed by another, or by time")
	}
	intact.restart()
	w.until("the keys to be confirmed", func() bool {
		for _, n := range restored {
			if n.keysConfirmed && len(n.saved.ApiKeys) > 0 {
				t.Fatal("the revoked key would be accepted after a restart")
			}
		}
		return restored[0].keysConfirmed && restored[1].keysConfirmed
	})
}
