package client

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// settle takes in the end of a try. It returns the call's answer if that is one.
func (k *call) settle(e event) (*api.NativeReply, *api.Error) {
	at := k.tryAt(e.link.node)
	retry := k.tries[at].retry
	k.tries = slices.Delete(k.tries, at, at+1)
	if e.lost != nil {
		k.inDoubt = k.inDoubt || e.received
		k.setback = e.lost
		if e.lost.Code != api.Error_UNAVAILABLE {
			return nil, e.lost
		}
		return nil, nil
	}

	err, belief := e.reply.Error, k.route.belief.Load()
	switch err.GetCode() {
	case api.Error_NOT_LEADER, api.Error_SHARD_GONE:
		k.redirect(belief, e.link.node, err)
		return nil, nil
	case api.Error_UNAVAILABLE, api.Error_OUTCOME_UNKNOWN, api.Error_OVERLOADED:
		// Any replica may say these.
	default:
		if !k.target.anyReplica {
			k.route.revise(belief, e.link.node)
		}
	}
	if err == nil && !retry && k.needsTombstone() {
		k.inDoubt = true
		return nil, nil
	}
	if err == nil {
		return e.reply, nil
	}
	if k.final(err, e.link.node == belief.leader) {
		return nil, err
	}
	k.setback = err
	k.rest(time.Now(), time.Duration(err.RetryAfterMs)*time.Millisecond)
	return nil, nil
}

// needsTombstone reports whether a write whose first try has succeeded must still
// have a retry answered. Another retry may be held up somewhere until the result has
// expired, and unless its id is timestamped only a tombstone can stop it then.
func (k *call) needsTombstone() bool {
	if k.request.Write == nil || !k.uncertain() {
		return false
	}
	_, timestamped := schema.Timestamp(schema.CanonicalID(k.request.Write.RequestId))
	return !timestamped
}

// final reports whether an error ends the call.
func (k *call) final(err *api.Error, fromLeader bool) bool {
	switch {
	case err.Logged:
		return true
	case err.Code == api.Error_OUTCOME_UNKNOWN:
		k.inDoubt = true
		return false
	case err.Code == api.Error_UNAVAILABLE, err.Code == api.Error_OVERLOADED && !fromLeader:
		return false
	case k.request.Write != nil && k.uncertain():
		// The refusal speaks only of its own try. A retry's is logged, and so holds for all.
		k.refusals++
		return k.refusals > maxRefusals
	case err.Code == api.Error_INDEX_NOT_READY:
		k.client.suspectCatalog(time.Now()) // The index may have been built anew.
	}
	return true
}

// redirect learns from a node that does not lead the shard.
func (k *call) redirect(belief *belief, from uint32, err *api.Error) {
	now, hint := time.Now(), err.Leader
	if k.setback == nil {
		k.setback = api.Errorf(api.Error_UNAVAILABLE, "shard %d has no leader that can be reached; `ledgerline status` says why", k.target.shard)
	}
	member := slices.ContainsFunc(k.shard.Members, func(m *api.Member) bool { return m.Node == hint })
	if err.Code == api.Error_SHARD_GONE || hint != 0 && !member {
		k.client.suspectCatalog(now)
	}
	known := hint != from && k.view.Node(hint) != nil
	// A follower that is slow to notice a failover must not talk us back to the lost node.
	beliefFails := from == belief.leader || k.client.link(belief.leader).suspect.Load()
	switch {
	case known && beliefFails && k.client.link(hint).outOfReach(now):
		if from != belief.leader || !belief.detours(now) { // Or else this try is older than the detour.
			k.route.detour(belief, from, k.client.link(hint), now)
		}
	case known && hint != belief.leader && (beliefFails || !k.client.link(hint).suspect.Load()):
		k.route.revise(belief, hint)
	case from == belief.leader:
		k.route.revise(belief, memberAfter(k.shard, from))
	default:
		return
	}
	if k.hops++; known && k.hops <= freeHops {
		k.restUntil = time.Time{}
	} else {
		k.rest(now, 0)
	}
}
