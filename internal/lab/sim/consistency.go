package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// strayKey is one that no machine reads, so that only a consistency check can notice it.
var strayKey = []byte("\xffstray")

// alterState gives one of the suspect's replicas a key that the others lack. The replica
// will give up its state, so this is the act's loss. A crash or a snapshot may undo it first.
func (w *world) alterState() {
	id, p := oneOf(w.schedule, w.view.Shards()...).Id, w.suspect.process
	if p == nil || p.replicas[id] == nil {
		return
	}
	w.note("the replica of shard %d on %s is altered", id, w.suspect)
	w.truths[id].altered = true
	p.replicas[id].stray = true
	if w.chance(50) {
		w.operator.call(id, checkRequest(id, nil), func(_ history.Call, _ *wire.Reply, _ error) {})
	}
}

func checkRequest(shard api.ShardID, cursor []byte) *wire.Request {
	return &wire.Request{Op: &wire.Request_CheckReplicas{CheckReplicas: &api.CheckReplicasRequest{Shard: shard, Cursor: cursor}}}
}

// settleDisputes trusts any replica that runs, in a shard where no majority agrees. Only a stray key can differ.
func (w *world) settleDisputes(reports []*wire.Report) {
	for _, r := range reports {
		if !r.Consistency.GetNoMajority() || w.trusting || w.view.Shard(r.Shard) == nil || w.mustDecide(w.view.Shard(r.Shard)) {
			continue
		}
		if m := oneOf(w.schedule, w.view.Shard(r.Shard).Members...); w.runs(m) {
			w.note("the replica of shard %d on node %d is trusted", r.Shard, m.Node)
			c := w.newClient("judge")
			w.trusting, c.timeout = true, 2*time.Second
			c.call(r.Shard, trustRequest(r.Shard, m.Node), func(history.Call, *wire.Reply, error) { w.trusting = false })
		}
	}
}

// mustDecide reports whether the last verdict had every checksum of an odd number of members, none of which is a recent copy of another.
// With or without the stray key, most of those agree, so the shard gets no help. The verdict alone is not enough to make one a copy.
func (w *world) mustDecide(s *api.Shard) bool {
	v := w.truths[s.Id].verdict
	copied := slices.ContainsFunc(v.GetCopies(), func(node api.NodeID) bool { return w.truths[s.Id].replaced[node] })
	return len(v.GetAbsent()) == 0 && !copied && len(v.GetCompared()) == len(s.Members) && len(s.Members)%2 == 1 && len(s.Joining) == 0
}

func trustRequest(shard api.ShardID, node api.NodeID) *wire.Request {
	return &wire.Request{Op: &wire.Request_CheckReplicas{CheckReplicas: &api.CheckReplicasRequest{Shard: shard, Trust: node}}}
}

// watchVerdicts fails the schedule at a difference that no fault made, though the cluster would mend it.
func (p *process) watchVerdicts(id api.ShardID, e *raftpb.Entry) {
	for data := e.Data; len(data) > 0 && e.GetType() == raftpb.EntryNormal; {
		command, n := protowire.ConsumeBytes(data)
		data = data[n:]
		if len(command) == 0 || command[0] != 0 {
			continue
		}
		check := &wire.CheckCommand{}
		wire.MustDecode(check, command[1:])
		t, result := p.truths[id], check.Verdict.GetResult()
		if result.Differs() && !t.altered {
			p.fail("checksums of shard %d differ: %v", id, result)
		}
		if result.Differs() && e.GetIndex() > t.verdictAt {
			t.verdict, t.verdictAt = result, e.GetIndex()
		}
	}
}

// compareReplicas checks shards from end to end, until all the replicas that run are found alike.
func (w *world) compareReplicas(chosen func(*truth) bool) bool {
	c, left, spans := w.newClient("comparer"), 0, 0
	c.timeout = 4 * time.Second
	runs := func(node api.NodeID) bool { return w.processOf(node) != nil }
	// A span takes three ticks. Each shard has one wait, and about that much more for each of its own spans that is alike.
	const spanTime = 4 * shard.TickInterval
	began, earned := w.now, map[api.ShardID]time.Duration{}
	var check func(id api.ShardID, cursor []byte)
	check = func(id api.ShardID, cursor []byte) {
		c.call(id, checkRequest(id, cursor), func(_ history.Call, reply *wire.Reply, err error) {
			w.tellf("the check of shard %d says %v, %v", id, reply.GetCheckReplicas(), err)
			if w.now > began+settleTimeout+earned[id] {
				w.fail("the replicas of shard %d are not found alike in time", id)
			}
			switch result := reply.GetCheckReplicas(); {
			case w.view.Shard(id) == nil:
				left--
			case result.GetNoMajority() && len(result.Absent) > 0 && !slices.ContainsFunc(result.Absent, runs):
				left-- // Only the replica that is gone could have decided.
			case result.GetNoMajority():
				w.settleDisputes(w.reports())
				w.after(time.Second, func() { check(id, cursor) })
			case err != nil || result.Differs() || slices.ContainsFunc(result.Absent, runs):
				w.after(pollInterval, func() { check(id, cursor) })
			case len(result.Cursor) > 0:
				spans++
				earned[id] += spanTime
				check(id, result.Cursor)
			default:
				left--
				w.stats.Compared++
				w.checkStrays(id, result.Compared)
			}
		})
	}
	for _, s := range w.view.Shards() {
		if chosen(w.truths[s.Id]) {
			left++
			check(s.Id, nil)
		}
	}
	if left == 0 {
		return true
	}
	// With the smallest spans, a long schedule's shard takes over one wait to read. So it begins again after each hundred spans.
	const spansInAWait = 100
	for left > 0 {
		enough := spans + spansInAWait
		if !w.await("the replicas to be found alike", func() bool { return left == 0 || spans >= enough }) {
			return false
		}
	}
	return w.settle("after the replicas were compared")
}

// checkStrays looks for itself. A snapshot from the altered replica can give the key to all.
func (w *world) checkStrays(id api.ShardID, nodes []api.NodeID) {
	has := map[bool]bool{}
	for _, node := range nodes {
		if p := w.processOf(node); p != nil && p.replicas[id] != nil {
			has[p.replicas[id].space.Prefetch().Get(strayKey) != nil] = true
		}
	}
	if len(has) > 1 {
		w.fail("a check missed the altered replica of shard %d", id)
	}
}
