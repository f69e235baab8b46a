package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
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

// No fix is possible: both nodes see the same as if all others had died before the drain, and keys must work then.
func TestANodeThatWasDrainedWhileItWasOffVouchesForNoRevokedKey(t *testing.T) {
	w := newWorld(t, 4)
	key := &api.APIKey{Name: "shop", Hash: auth.Hash("secret"), Grants: []*api.Grant{{Table: "orders", Right: api.Grant_READ}}}
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}}))
	w.run(5 * time.Second)
	backup, restored, drained := w.view(), w.nodes[2], w.nodes[3]
	drained.stop()
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: "n4"}}))
	w.run(time.Minute)
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: "shop"}}))

	w.leader = silent{}
	w.nodes[0].stop()
	w.nodes[1].stop()
	restored.view, restored.saved, restored.keysConfirmed = backup, backup.Whole(), false
	restored.restart()
	drained.restart()
	w.run(time.Minute)
	var broken error
	if restored.keysConfirmed && len(restored.view.APIKeys()) > 0 {
		broken = errors.New("the node with the old disk accepts the key")
	}
	xfail.Known(t, "a node that was drained while it was off vouches for a revoked key", broken)

	w.nodes[0].restart()
	w.until("both to refuse the key", func() bool { return len(restored.view.APIKeys())+len(drained.view.APIKeys()) == 0 })
}

func TestOthersChangesDoNotHoldUpARevocationThatEveryNodeHasSaved(t *testing.T) {
	w := newWorld(t, 5)
	create := func(name string) *wire.CatalogRequest {
		key := &api.APIKey{Name: name, Hash: auth.Hash(name), Grants: []*api.Grant{{Table: "orders", Right: api.Grant_READ}}}
		return w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}})
	}
	w.do(create("shop"))
	revoke := w.request(&api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: "shop"}})
	w.nodes[3].stop()
	w.pending(revoke, "node n4 may accept")
	w.nodes[4].stop()
	w.nodes[3].restart()
	w.do(create("other"))
	w.do(revoke)
}

func TestTheCatalogMakesNoChangeForRevokedCredentials(t *testing.T) {
	w := newWorld(t, 3)
	w.machine.options.Revoked = func(a quota.Account) bool { return a.Certificate() == quota.OfCertificate("bad") }
	create := func(name string) *wire.CatalogRequest {
		key := &api.APIKey{Name: name, Hash: auth.Hash(name), Grants: []*api.Grant{{Table: "*", Right: api.Grant_ADMIN}}}
		return w.request(&api.AlterRequest{Change: &api.AlterRequest_CreateApiKey{CreateApiKey: key}})
	}
	w.do(create("stolen"))
	stolen := uint64(apiKeyNamed(w.view(), "stolen").Id)
	// The requests come as from a node that has not heard of any revocation.
	ask := func(account uint64, req *wire.CatalogRequest) *api.Error {
		var reply *wire.Reply
		request := &wire.Request{Account: account, Op: &wire.Request_Catalog{Catalog: req}}
		w.leader.Serve(shard.NewRequest(request, shard.Address{}, w.now+time.Minute, func(r *wire.Reply) { reply = r }))
		w.until("a reply", func() bool { return reply != nil })
		return reply.Error
	}
	revoke := w.request(&api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: "stolen"}})
	w.must(ask(stolen, revoke))
	w.must(ask(stolen, revoke)) // A repeated try gets its outcome.
	w.refused(ask(stolen, create("successor")), api.Error_UNAUTHENTICATED)

	w.refused(ask(uint64(quota.OfCertificate("bad").At(7)), create("successor")), api.Error_UNAUTHENTICATED)
	if len(w.view().APIKeys()) > 0 {
		t.Fatal("the thief has a key")
	}
	w.must(ask(uint64(quota.OfCertificate("good").At(7)), create("successor")))
}
