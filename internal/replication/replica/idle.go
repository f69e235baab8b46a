package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica that has nothing to do sleeps: it is not ticked, and its last report stands. Whatever could give it work
// wakes it. It is also visited, which is to say woken for a tick, once in each idle interval. That is when an idle
// leader sends its heartbeat. The interval grows with the number of replicas, so a lane pays about the same for any
// number.
//
// A heartbeat says how long the interval is, and the follower waits accordingly before it gives its leader up. That
// delays no failover: a leader's death is noticed by its node's silence, and a follower that anybody asks for anything
// has its leader speak at once. Sleep only puts off ticks and heartbeats, so no rule of safety is concerned.
//
// A power cut or a node's death wakes thousands at once. If all of them asked and campaigned at the usual pace, the
// answers would come too late, and the retries would make them later still. So they take turns, and those in use go
// first.

const (
	// A lane visits about so many replicas each second, which takes under a hundredth of its time.
	visitsPerSecond = 320
	// maxIdleInterval is what shard.Idler promises.
	maxIdleInterval = time.Minute
	// A leader sleeps only once it has had no request, call or proposal for this long.
	quietFor = time.Second
	// A leader that has reported a higher load stays awake until it has reported that this is over.
	maxIdleLoad = 10

	// Once more than a crowd of replicas are awake, only so many of those that are not in use get each tick. A lane that
	// is late gives fewer. A turn of a replica that recovers costs the three nodes about 0.1 ms.
	crowd, turnsPerTick = 512, 256
	// A replica is in use for so long after a request.
	inUseFor = 5 * time.Second
)

// sleeping is a lane's part in that.
type sleeping struct {
	// awake has first the replicas that have waited longest for a tick. It may hold closed ones.
	awake []*replica
	// visits has the sleepers that are due in each second, and visited is the last second that has been seen to.
	visits  map[time.Duration][]*replica
	visited time.Duration
	// reports has the last report of each replica that made one, by shard. The host shares it while reportsShared is set.
	reports       []*wire.Report
	reportsShared bool
	// The sleepers have been woken for any change up to this view, and up to this health of their nodes.
	knownView   *topology.View
	knownHealth []nodeHealth
}

type nodeHealth struct {
	node api.NodeID
	liveness.Peer
}

// rest is a replica's part.
type rest struct {
	awake bool
	// asked says that the replica has had a request that showsUse since the last tick.
	asked      bool
	inUseUntil time.Duration
	// pressed says that it needs the next tick, even if it is not in use.
	pressed bool
	// unreported says that it has had a tick since its last report.
	unreported bool
	visitAt    time.Duration
}

func (s *Set) idleInterval() time.Duration {
	needed := time.Duration(1+len(s.replicas)/visitsPerSecond) * idleHeartbeat
	return min(max(needed, s.IdleInterval), maxIdleInterval)
}

func (r *replica) wake() {
	if r.awake {
		return
	}
	r.awake, r.set.awake = true, append(r.set.awake, r)
	if r.term != nil {
		r.term.majorityAt = r.set.Lane.Now() // It would have been woken by the loss of one.
	}
}

// wakeDue wakes the replicas whose visit is due, or whose circumstances have changed.
func (s *Set) wakeDue() {
	for now := s.Lane.Now(); s.visited+idleHeartbeat <= now; {
		s.visited += idleHeartbeat
		for _, r := range s.visits[s.visited] {
			if r.visitAt == s.visited {
				r.wake()
			}
		}
		delete(s.visits, s.visited)
	}
	s.wakeForView()
	s.wakeForHealth()
}

// Idle reports whether every replica sleeps, or will at its next tick.
func (s *Set) Idle() bool {
	now := s.Lane.Now()
	return !slices.ContainsFunc(s.awake, func(r *replica) bool { return !r.closed && !r.idle(now) })
}

// hasMany reports whether the lane would be crowded if all its replicas woke.
func (s *Set) hasMany() bool { return len(s.replicas) > crowd }

// shunsSickNode reports whether a leader should hand over because its node is sick. Thousands of hand-overs would make
// the node slower still, and would help nobody, so among many replicas only those in use do. The same holds for an
// index shard of a very large table, whose next leader would have to wake and ask thousands of sources.
func (r *replica) shunsSickNode(now time.Duration) bool {
	if !r.set.Peer(r.set.Self).Sick {
		return false
	}
	view := r.set.View()
	plan := view.Shard(r.shard)
	hasManySources := plan.GetKind() == api.Shard_INDEX && len(view.Table(plan.GetTable()).GetRanges()) > crowd
	return now < r.inUseUntil || r.shard == api.CatalogShard || !r.set.hasMany() && !hasManySources
}

// showsUse reports whether a request is a client's, or a step of one. After a power cut every index shard
// calls every one of its sources, and if that counted, all of them would be in use.
func showsUse(req *wire.Request) bool {
	return req.ForClient() || req.Bulk() || req.GetIntent() != nil || req.ServesLookups()
}

// crowded reports whether so many replicas are awake that those which are not in use take turns at the ticks.
func (s *Set) crowded() bool { return len(s.awake) > crowd }

// tickReplicas ticks those that are due, in the order of their shards, and lets the idle ones sleep.
func (s *Set) tickReplicas() {
	s.wakeDue()
	now, turns := s.Lane.Now(), crowd
	if s.crowded() {
		if turns = turnsPerTick; s.Lane.Delay() > shard.TickInterval/2 {
			turns /= 4
		}
	}
	var due []*replica
	s.awake = slices.DeleteFunc(s.awake, func(r *replica) bool {
		if r.asked {
			r.asked, r.inUseUntil = false, now+inUseFor
		}
		switch {
		case r.closed:
			return true
		case r.pressed || now < r.inUseUntil || r.shard == api.CatalogShard:
		case turns > 0:
			turns--
		default:
			return false
		}
		due = append(due, r)
		return true
	})
	s.Counters.Ticks.Add(uint64(len(due)))
	slices.SortFunc(due, func(a, b *replica) int { return cmp.Compare(a.shard, b.shard) })
	for _, r := range due {
		if !r.closed {
			r.pressed, r.unreported = false, true
			r.guard(r.tick)
		}
		if !r.closed && !r.sleepIfIdle() {
			s.awake = append(s.awake, r)
		}
		s.Lane.Yield()
	}
}

// wakeForView compares pointers, since a view shares all that has not changed with the one before it.
func (s *Set) wakeForView() {
	before, view := s.knownView, s.View()
	if s.knownView = view; before == view || before == nil {
		return
	}
	for _, r := range s.replicas {
		plan := view.Shard(r.shard)
		if plan != before.Shard(r.shard) {
			r.wake()
			r.doubtLeader() // Its replica may have been removed.
		} else if view.Table(plan.GetTable()) != before.Table(plan.GetTable()) || view.Format != before.Format {
			r.wake()
		}
	}
}

// healthOf leaves out whether a node is ready to lead, since a leader that waits for that stays awake.
// It leaves out sickness if the lane has many replicas, since waking them all would only add to that.
func (s *Set) healthOf(node api.NodeID) nodeHealth {
	peer := s.Peer(node)
	peer.Unready, peer.Since, peer.Sick = false, 0, peer.Sick && !s.hasMany()
	return nodeHealth{node, peer}
}

func (s *Set) wakeForHealth() {
	for i, known := range s.knownHealth {
		if s.knownHealth[i] = s.healthOf(known.node); s.knownHealth[i] == known {
			continue
		}
		for _, r := range s.replicas {
			if slices.ContainsFunc(r.applied.Group.Voters, func(v *api.Member) bool { return v.Node == known.node }) {
				r.wake()
			}
		}
	}
}

func (s *Set) wakeAll() {
	for _, r := range s.replicas {
		r.wake()
	}
}

// Reports returns the replicas' reports by shard, and how many replicas there are. The reports must not be changed.
// One that says nothing new is the same pointer as last time, and if all are, so is the slice.
func (s *Set) Reports() (reports []*wire.Report, replicas int) {
	for _, r := range s.awake {
		if r.unreported && !r.closed {
			r.unreported = false
			s.noteReport(r.shard, r.report())
			s.Lane.Yield()
		}
	}
	s.reportsShared = true
	return s.reports, len(s.replicas)
}

// noteReport takes nil for a shard that has nothing to report, or no replica here any more.
func (s *Set) noteReport(id api.ShardID, report *wire.Report) {
	at, found := slices.BinarySearchFunc(s.reports, id, func(r *wire.Report, id api.ShardID) int {
		return cmp.Compare(r.Shard, id)
	})
	if found && s.reports[at].EqualVT(report) || !found && report == nil {
		return
	}
	if s.reportsShared {
		s.reports, s.reportsShared = slices.Clone(s.reports), false
	}
	switch {
	case report == nil:
		s.reports = slices.Delete(s.reports, at, at+1)
	case found:
		s.reports[at] = report
	default:
		s.reports = slices.Insert(s.reports, at, report)
	}
}

// sleepIfIdle reports whether the replica has gone to sleep.
func (r *replica) sleepIfIdle() bool {
	s, now := r.set, r.set.Lane.Now()
	if !r.idle(now) {
		return false
	}
	s.noteReport(r.shard, r.report())
	visitAt := min(r.nextVisit(now), nextSecond(max(now, r.leaderDueAt())))
	if t := r.term; t != nil {
		t.slept, visitAt = true, r.nextVisit(t.beatenAt)
	}
	if r.awake = false; r.visitAt != visitAt {
		r.visitAt, s.visits[visitAt] = visitAt, append(s.visits[visitAt], r)
	}
	for _, v := range r.applied.Group.Voters {
		if !slices.ContainsFunc(s.knownHealth, func(h nodeHealth) bool { return h.node == v.Node }) {
			s.knownHealth = append(s.knownHealth, nodeHealth{node: v.Node}) // The next tick finds a change.
		}
	}
	return true
}

func nextSecond(now time.Duration) time.Duration { return now - now%idleHeartbeat + idleHeartbeat }

// nextVisit returns a whole second within the next idle interval. The shard's id decides which, to spread the visits.
func (r *replica) nextVisit(now time.Duration) time.Duration {
	interval := r.set.idleInterval()
	return now + interval - (now+time.Duration(r.shard)*idleHeartbeat)%interval
}

func (r *replica) idle(now time.Duration) bool {
	switch {
	case r.raft.Fast() || r.raft.HasReady() || r.applied.Index != r.log.LastIndex() || len(r.syncing) > 0 || r.open() > 0:
		return false
	case r.shard == api.CatalogShard || !r.level || !r.recoveryIdle() || !r.incoming.Idle() || !r.checksums.hasher.Idle():
		return false
	case r.term != nil:
		return r.term.idle(now)
	}
	return r.leader != 0 && r.report() == nil
}

func (t *term) idle(now time.Duration) bool {
	r, group := t.r, t.r.applied.Group
	// A heartbeat that is due at any other time than the next second has news for the followers.
	told := t.heartbeatAt == nextSecond(t.beatenAt) && t.heartbeatAt > now
	quiet := now-t.activeAt >= quietFor && t.load.low() && len(t.rounds.waiting) == 0
	working := len(t.batches) > 0 || len(t.jobs) > 0 || len(group.Learners) > 0
	if !told || !quiet || !t.placed || working || r.set.wasAbsent() {
		return false
	}
	for _, v := range group.Voters {
		f := t.follower(v.Replica)
		level := t.alive(v.Replica) && f.Match == r.applied.Index && t.CaughtUp(v.Replica)
		if gone := v.Replica == group.Demoted && !t.alive(v.Replica); !level && !gone {
			return false
		}
	}
	if !r.set.hasMany() && t.checker.IsDue(now) {
		return false // Among many replicas the wait for a turn may take hours, and each visit is a chance.
	}
	idler, may := t.leader.(shard.Idler)
	return may && t.snapshots.Done() && t.checker.Idle() && idler.Idle()
}

// noteActivity keeps a leader awake for a while.
func (t *term) noteActivity() {
	t.active = true
	t.r.wake()
}

// sleepsThrough reports whether a message is only the answer to the heartbeat with which a leader went to sleep.
func (r *replica) sleepsThrough(m *wire.RaftMessage) bool {
	answers := m.GetType() == uint32(raftpb.MsgHeartbeatResp) && !m.Doubts
	return answers && !r.awake && r.term != nil && m.Term == r.term.number
}

// leaderDueAt returns when a follower gives up a leader whose node is alive.
func (r *replica) leaderDueAt() time.Duration {
	// The leader's lane may be as crowded as this one, and then ticks it as seldom.
	round := time.Duration(len(r.set.awake)/turnsPerTick) * shard.TickInterval
	return r.heardAt + missedHeartbeats*max(idleHeartbeat, r.leaderInterval, round)
}

// doubtLeader has a leader that may be silent for long speak at once, or else be given up after the usual time.
func (r *replica) doubtLeader() {
	if r.leaderInterval == 0 || r.leader == 0 || r.term != nil {
		return
	}
	r.leaderInterval, r.heardAt = 0, r.set.Lane.Now()
	out := &r.set.scratch
	out.message = wire.RaftMessage{
		Type: uint32(raftpb.MsgHeartbeatResp), To: r.leader, From: r.id, Term: r.raftTerm(), Doubts: true,
	}
	r.send(r.nodeOf(r.leader), out.raftEnvelope())
}
