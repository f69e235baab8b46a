package catalog

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// silent is a catalog that answers nobody.
type silent struct{ shard.Leader }

func (silent) Serve(r *shard.Request) { r.Reply(unavailable()) }
func (silent) Tick()                  {}

func TestRebootedNodesDoNotConfirmEachOthersKeys(t *testing.T) {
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

// acceptsAKey is what the node's host would say.
func (n *fakeNode) acceptsAKey() bool {
	return n.keysConfirmed && !n.standing.Lapsed(n.Now, n.Wall) && len(n.view.APIKeys()) > 0
}

// worldWithADrainedNode has a key, and a node that was drained while it was off.
func worldWithADrainedNode(t *testing.T) (w *world, drained *fakeNode) {
	w = newWorld(t, 4)
	w.do(w.createKey("shop"))
	w.run(5 * time.Second)
	drained = w.nodes[3]
	drained.stop()
	w.do(w.drain("n4"))
	w.run(time.Minute)
	return w, drained
}

// Such a node takes itself for a member. If it returned where it reaches no intact node, it would accept the key, and vouch for it.
func TestARevocationWaitsForANodeThatWasDrainedWhileItWasOff(t *testing.T) {
	w, drained := worldWithADrainedNode(t)
	w.pending(w.revokeKey("shop"), "the drain of node n4 has not got there either")
	drained.restart()
	w.run(5 * time.Second)
	w.refused(w.ask(w.revokeKey("shop")).Error, api.Error_NOT_FOUND)
}

func TestANodeThatKnowsOfItsDrainIsPassedOverAndAcceptsNoRevokedKey(t *testing.T) {
	for _, failOver := range []bool{false, true} {
		w, drained := worldWithADrainedNode(t)
		drained.restart()
		w.until("the catalog to note it", func() bool { return w.view().OutOfUse(4) })
		for range 100 {
			if w.run(shard.TickInterval); !drained.acceptsAKey() {
				t.Fatal("a drained node that is in touch refuses a valid key")
			}
		}
		backup := w.view()
		drained.stop() // Its standing stays as that of a node that is cut off.
		if failOver {
			w.failOver()
		}
		w.do(w.revokeKey("shop"))
		if drained.acceptsAKey() {
			t.Fatal("the revocation has succeeded while the drained node accepts the key")
		}

		w.leader = silent{}
		w.nodes[0].stop()
		w.nodes[1].stop()
		restored := w.nodes[2]
		restored.view, restored.saved, restored.keysConfirmed = backup, backup.Whole(), false
		restored.restart()
		drained.restart()
		for range 1000 {
			if drained.acceptsAKey() || restored.acceptsAKey() {
				t.Fatal("the revoked key is accepted")
			}
			w.run(shard.TickInterval)
		}
	}
}

func TestANodeThatWasAMemberAgainMustLearnOfItsNextDrainToo(t *testing.T) {
	w, drained := worldWithADrainedNode(t)
	drained.restart()
	w.until("the catalog to note it", func() bool { return w.view().OutOfUse(4) })
	w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: "n4"}}))
	w.run(5 * time.Second)
	drained.stop()
	w.do(w.drain("n4"))
	w.run(time.Minute)
	w.pending(w.revokeKey("shop"), "node n4 may accept")
}

// The old disk is from before the revocation, but late enough to show that the other node was given up.
func TestAnOldDiskTakesNoKeysFromANodeThatItKnowsToBeGivenUp(t *testing.T) {
	w := newWorld(t, 4)
	w.do(w.createKey("shop"))
	w.run(5 * time.Second)
	restored, lost := w.nodes[2], w.nodes[3]
	lost.stop()
	unaware := lost.view
	w.must(w.ask(&wire.CatalogRequest{Op: &wire.CatalogRequest_GiveUp{GiveUp: &wire.Lost{Nodes: []api.NodeID{4}}}}).Error)
	w.run(time.Minute)
	backup := w.view()
	w.do(w.drain("n4"))
	w.run(time.Minute)
	w.do(w.revokeKey("shop"))

	w.leader = silent{}
	w.nodes[0].stop()
	w.nodes[1].stop()
	restored.view, restored.saved, restored.keysConfirmed = backup, backup.Whole(), false
	restored.restart()
	lost.restart()
	w.run(time.Minute)
	if restored.acceptsAKey() {
		t.Error("the node with the old disk accepts the key")
	}
	// The other node has learnt of its give-up from this one, and kept silent. Its answer may also leave before that news arrives.
	answer := &wire.CatalogRequest{Op: &wire.CatalogRequest_ConfirmedKeys{ConfirmedKeys: &wire.ConfirmedKeys{Run: restored.incarnation, Whole: unaware.Whole()}}}
	lost.Tell(shard.Address{Node: restored.node.Id}, &wire.Request{Op: &wire.Request_Catalog{Catalog: answer}})
	if w.run(time.Minute); restored.acceptsAKey() {
		t.Error("it accepts the key on the answer of a node that knew nothing of its give-up")
	}
	w.nodes[0].restart()
	w.until("a member to vouch", func() bool { return restored.keysConfirmed })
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

// A suspended machine's monotonic clock stops.
func TestADrainedNodeThatWasSuspendedAcceptsNoKeyWhenItWakes(t *testing.T) {
	w, drained := worldWithADrainedNode(t)
	drained.restart()
	w.until("the catalog to note it", func() bool { return w.view().OutOfUse(4) && drained.acceptsAKey() })
	if drained.ahead += time.Hour; drained.acceptsAKey() {
		t.Fatal("it accepts a key that may have been revoked meanwhile")
	}
	w.until("its next heartbeat", drained.acceptsAKey)
}

// The former leader was frozen, and is the only one that the drained node reaches.
func TestADeposedLeaderLetsADrainedNodeAcceptNoRevokedKey(t *testing.T) {
	for _, c := range []struct {
		missedTheDrain bool
		unlisted       int
	}{{false, 0}, {false, 1}, {true, 0}, {true, 1}} {
		w, drained := worldWithADrainedNode(t)
		drained.restart()
		w.until("the catalog to note it", func() bool { return w.view().OutOfUse(4) })
		deposed := w.leader
		if c.missedTheDrain {
			w.do(w.request(&api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: "n4"}}))
			w.failOver()
			w.do(w.drain("n4"))
			w.until("the catalog to note it again", func() bool { return w.view().OutOfUse(4) })
		}
		drained.stop()
		w.failOver()
		w.do(w.revokeKey("shop"))
		for _, n := range w.nodes {
			n.stop()
		}
		w.leader, drained.unlisted = deposed, c.unlisted
		drained.restart()
		for range 100 {
			if w.run(shard.TickInterval); drained.acceptsAKey() {
				t.Fatal("the revoked key is accepted")
			}
		}
	}
}

// A node denies an unknown key for three seconds after its last heartbeat, whichever leader has answered that.
func TestANewLeaderMakesNoKeyWhileASilentNodeWouldDenyIt(t *testing.T) {
	w := newWorld(t, 3)
	w.nodes[2].stop()
	w.failOver()
	reply := w.send(w.createKey("shop"))
	if took := w.until("the key to be made", func() bool { return *reply != nil }); took <= 3*time.Second {
		t.Errorf("the key was made after %v", took)
	}
	w.must((*reply).Error)
}
