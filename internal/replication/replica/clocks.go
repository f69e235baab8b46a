package replica

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// An index shard's leader times its source leases and its lag. A pause may stop its own clocks, so its rounds also ask
// for those of other nodes (package peerclock). It goes by the majority that has answered its last barrier: if only a
// minority was paused, one of their clocks has run. A leader that is a majority by itself asks nodes outside its group.

// maxOutsiders is how many of those it asks. One answer is enough, and the other node may hang.
const maxOutsiders = 2

// otherClocksWait is the most that a lease is put off for a follower's clock, once a majority's have been read.
const otherClocksWait = 10 * time.Millisecond

type clocks struct {
	peerclock.Clocks
	// These are as of the last round. alone says that the leader was a majority by itself, and local
	// that no other node had a replica of its table either, so that a pause would stop its sources with it.
	alone, local bool
	outsiders    []api.NodeID
	third        thirdClock
}

func (t *term) asksForClocks() bool {
	return t.r.meta.Kind == api.Shard_INDEX && version.Has(t.View().Format, version.FollowerClocks)
}

func (t *term) AwaitClocks(done func()) {
	now := t.Now()
	fresh := func(node api.NodeID) bool { return t.clocks.Fresh(node, now) }
	// A leader that has needed no other clocks has no rounds while it rests, and its cluster may have grown meanwhile.
	outgrown := t.clocks.local && !t.isLocal()
	if !t.asksForClocks() || !outgrown && t.suffice(fresh) {
		t.awaitOtherClocks(now+otherClocksWait, done)
	} else {
		t.afterRound(func() { t.awaitOtherClocks(t.Now()+otherClocksWait, done) })
	}
}

// awaitOtherClocks waits a moment for the followers that are well, and have yet to answer. A lease that began without
// one's clock would have every barrier go by the others for as long as it lasts, however slow those are.
func (t *term) awaitOtherClocks(until time.Duration, done func()) {
	now := t.Now()
	awaited := func(v *api.Member) bool {
		peer := t.r.set.Peer(v.Node)
		return v.Replica != t.r.id && t.clocks.Awaited(v.Node, now) && !peer.Down && !peer.Sick
	}
	if now >= until || !t.asksForClocks() || !slices.ContainsFunc(t.r.voters(), awaited) {
		done()
		return
	}
	t.After(otherClocksWait/10, func() { t.awaitOtherClocks(until, done) })
}

func (t *term) ReadClocks() *peerclock.Readings {
	if !t.asksForClocks() {
		return nil
	}
	return t.clocks.Read(t.Now())
}

func (t *term) Elapsed(since *peerclock.Readings, until time.Duration) time.Duration {
	if since == nil || t.clocks.local {
		return 0
	}
	if t.proviso.answering {
		return max(t.proviso.elapsed(since), t.clocks.AtLeast(since, until))
	}
	if round := t.clocks.third.answering; round != 0 {
		return max(t.clocks.ElapsedByAll(round, since, until), t.clocks.AtLeast(since, until))
	}
	return max(t.clocks.Elapsed(since, until), t.clocks.AtLeast(since, until))
}

// chooseOutsiders is called as a round begins.
func (t *term) chooseOutsiders() {
	c, set := &t.clocks, t.r.set
	c.alone, c.local, c.outsiders = t.isAlone(), t.isLocal(), c.outsiders[:0]
	if !c.alone || c.local {
		return
	}
	nodes := t.View().Nodes()
	for i := 0; i < len(nodes) && len(c.outsiders) < maxOutsiders; i++ {
		// All of a node's shards ask the same nodes, so that their rounds share frames.
		if node := nodes[(i+int(set.Self))%len(nodes)].Id; node != set.Self && !set.Peer(node).Down {
			c.outsiders = append(c.outsiders, node)
		}
	}
}

func (t *term) isAlone() bool {
	return t.majority(func(id api.ReplicaID) bool { return id == t.r.id })
}

func (t *term) isLocal() bool { return t.isAlone() && !t.hasSourceElsewhere() }

func (t *term) hasSourceElsewhere() bool {
	view := t.View()
	return len(view.Nodes()) > 1 && slices.ContainsFunc(view.Table(view.Shard(t.r.shard).GetTable()).GetRanges(), func(r *api.Range) bool {
		return slices.ContainsFunc(view.Shard(r.Shard).GetMembers(), func(m *api.Member) bool { return m.Node != t.r.set.Self })
	})
}

// suffice reports whether the clocks of some other nodes are all that a round has to wait for.
func (t *term) suffice(among func(api.NodeID) bool) bool {
	if c := &t.clocks; c.alone {
		return len(c.outsiders) == 0 || slices.ContainsFunc(c.outsiders, among)
	}
	return t.rounds.timedFrom != 0 && t.majority(func(id api.ReplicaID) bool { return id == t.r.id || among(t.r.member(id).GetNode()) })
}

// chooseClocks has Elapsed go by the nodes that have answered a round, and reports whether those suffice.
//
// A node that has just come back cannot time the leases from before. Every row would be checked if the leader went
// by its clock, so the leader waits for the steady nodes instead, while there are enough of those. One that has just
// gone still seems steady for a while, and to wait for that would stop every lookup meanwhile.
func (t *term) chooseClocks(round uint64) bool {
	c, now := &t.clocks, t.Now()
	steadySuffice := t.suffice(func(node api.NodeID) bool {
		return c.Steady(node, now) && (c.Answered(node, round) || !t.r.set.Peer(node).Down && !t.r.set.Peer(node).Suspect)
	})
	counts := func(node api.NodeID) bool { return c.Answered(node, round) && (!steadySuffice || c.Steady(node, now)) }
	if !t.suffice(counts) {
		return false
	}
	c.Choose(counts)
	return true
}
