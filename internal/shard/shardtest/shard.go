package shardtest

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"
	"weak"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Shard is a log, its leader, and a follower that is never behind.
type Shard struct {
	// ByChecksum has its replicas compared by their checksums, since they need not hold the very same bytes.
	ByChecksum bool

	ID api.ShardID
	// View, if set, is what the shard sees instead of the newest catalog.
	View *topology.View
	// FollowersDown says that its leader has noticed the loss of both.
	FollowersDown bool
	// Suspended is how much further its wall clock has run than its monotonic one.
	Suspended time.Duration
	// Disk, if set, is what its leader is told of a full disk.
	Disk *wire.FullDisk
	// MajorityGivenUp is what its leaders are told of an operator's give-up.
	MajorityGivenUp bool
	// NoClients says that its lane has none, where it usually counts as having some.
	NoClients bool
	// Load is that of its lane.
	Load float64
	// Rest is how long bulk work pauses after each piece.
	Rest time.Duration
	// Busy is how long a request's work waits for its turn on the lane.
	Busy time.Duration
	// Cost is how long each piece of such work keeps the next waiting.
	Cost time.Duration
	// Shares counts the pieces of such work.
	Shares int
	// Memory, if set, bounds what its requests may reserve.
	Memory *quota.Pool
	// InBackground is for how long its finished jobs would have kept a lane's others waiting.
	InBackground time.Duration

	// freeAt is when the pieces so far will have had their Cost.
	freeAt time.Duration

	stage    *Stage
	kind     api.Shard_Kind
	log      []func(shard.Machine) any
	commands map[int][]byte // those of the log's entries that are commands, by position
	terms    api.Term
	vector   []*wire.Incarnation // stands for that of all the replicas
	leader   *term               // nil between a crash and an election
	follower *replica
	reader   shard.Reader // the follower's
	gate     *sched.Gate
	parked   []func() // calls that wait for an election
	requests []weak.Pointer[shard.Request]
}

type replica struct {
	shard.Machine
	space kv.Space
}

// restore makes a replica from the log, by way of its saved state as after a restart.
func (sh *Shard) restore() *replica { return sh.replay(len(sh.log)) }

func (sh *Shard) replay(entries int) *replica {
	space := memkv.New().Space(1)
	m := sh.stage.open(sh.ID, sh.kind, space, nil)
	for _, apply := range sh.log[:entries] {
		apply(m)
	}
	return &replica{sh.stage.open(sh.ID, sh.kind, space, m.State()), space}
}

// save is logged like a command. A machine may lay out its keys by when it is
// saved, and replicas could otherwise not be compared.
func save(m shard.Machine) any { return m.State() }

// append logs an entry, and returns what the leader makes of it.
func (sh *Shard) append(apply func(shard.Machine) any) (result any) {
	sh.log = append(sh.log, apply)
	if sh.follower != nil {
		apply(sh.follower)
	}
	if sh.leader != nil {
		result = apply(sh.leader.replica)
	}
	return result
}

// Commit logs a command that no leader of this release would propose.
func (sh *Shard) Commit(command []byte) {
	sh.append(func(m shard.Machine) any { return m.Apply(command) })
}

// Elect starts a new term on another replica. A leader that has not crashed is
// deposed without knowing it: it runs on, but commits nothing and passes no barrier.
func (sh *Shard) Elect() {
	sh.abandonProposals()
	sh.terms++
	number := sh.terms
	t := &term{env: env{Shard: sh, node: api.NodeID(number)}, number: number, replica: sh.restore()}
	if old := sh.leader; old != nil {
		sh.compare(old.replica, t.replica)
	}
	sh.leader = t
	sh.append(func(m shard.Machine) any {
		save(m)
		m.Begin(number)
		return nil
	})
	t.Leader = t.Lead(t)
	t.tick()
	for _, resend := range sh.parked {
		resend()
	}
	sh.parked = nil
}

// Depose is Elect, and returns the shard as a client sees it who still submits to the old leader.
func (sh *Shard) Depose() *Shard {
	old := &Shard{ID: sh.ID, stage: sh.stage, leader: sh.leader}
	sh.Elect()
	return old
}

// StandStillAfter returns a function that replaces the leader by one that cannot commit, and has applied only what is logged now.
// That in turn returns one by which it applies the rest.
func (sh *Shard) StandStillAfter() (standStill func() (goOn func())) {
	applied := len(sh.log)
	return func() func() {
		sh.Crash()
		sh.terms++
		t := &term{env: env{Shard: sh, node: api.NodeID(sh.terms)}, number: sh.terms, replica: sh.replay(applied)}
		var undecided [][]byte
		for i := applied; i < len(sh.log); i++ {
			if command := sh.commands[i]; command != nil {
				undecided = append(undecided, command)
			}
		}
		sh.leader, t.Leader = t, standstill{term: t, reader: t.Machine.(shard.Standstill).ReadBeside(t, undecided)}
		return func() {
			for _, apply := range sh.log[applied:] {
				apply(t.replica)
			}
		}
	}
}

// standstill passes on what its reader takes, as a replica does. It does not tick.
type standstill struct {
	shard.Leader
	term   *term
	reader shard.StandstillReader
}

func (s standstill) Serve(req *shard.Request) {
	if s.reader == nil || !s.reader.Takes(req) {
		req.Fail(api.Errorf(api.Error_NOT_LEADER, "the leader has yet to commit"))
		return
	}
	s.term.Barrier(req, func() { s.reader.Answer(req) })
}

// Crash kills the leader. What it proposed and has not committed is lost.
func (sh *Shard) Crash() {
	sh.abandonProposals()
	t := sh.leader
	sh.compare(t.replica, sh.restore())
	sh.leader, t.dead = nil, true
	for _, req := range t.served {
		if req.Proposed {
			req.Fail(api.Errorf(api.Error_OUTCOME_UNKNOWN, "the leader crashed"))
		} else {
			req.Fail(api.Errorf(api.Error_NOT_LEADER, "the leader crashed"))
		}
	}
}

// FailOver replaces the leader at once.
func (sh *Shard) FailOver() {
	sh.Crash()
	sh.Elect()
}

// GiveUpOne has the shard go on in the terms that follow the first give-up of a replica.
func (sh *Shard) GiveUpOne() {
	sh.terms = shard.FirstTermAfter(1)
	sh.FailOver()
}

// BackUp returns a function that sets all of the shard's replicas back to now, terms included, and elects a leader.
func (sh *Shard) BackUp() (restore func()) { return sh.BackUpWith() }

// BackUpWith is BackUp of a log that ends in some proposals, which are committed only by the restore.
func (sh *Shard) BackUpWith(proposals ...*Step) (restore func()) {
	entries, terms := len(sh.log), sh.terms
	return func() {
		sh.Crash()
		sh.log = slices.Clip(sh.log[:entries])
		for _, p := range proposals {
			sh.log = append(sh.log, func(m shard.Machine) any { return m.Apply(p.Command) })
		}
		sh.terms = terms
		sh.follower = nil
		sh.vector = []*wire.Incarnation{{Nonce: sh.stage.rand.Uint64()}}
		sh.Elect()
	}
}

func (sh *Shard) abandonProposals() {
	sh.stage.pending = slices.DeleteFunc(sh.stage.pending, func(s *Step) bool { return s.leader != nil && s.leader == sh.leader })
}

// compare fails the test if leading has changed a replica's state.
func (sh *Shard) compare(a, b *replica) {
	alike := bytes.Equal(a.State(), b.State()) && slices.Equal(dump(a.space, nil), dump(b.space, nil))
	if !alike && (!sh.ByChecksum || checksummed(a) != checksummed(b)) {
		sh.stage.t.Errorf("shard %d: the leader's state is not what its log makes", sh.ID)
	}
}

// checksummed returns all that a replica would add to its checksum.
func checksummed(r *replica) string {
	var all bytes.Buffer
	add := r.Checksum(&all)
	r.space.Scan(nil, nil, false, func(key, value []byte) bool {
		add(key, value)
		return true
	})
	return all.String()
}

func dump(space kv.Space, prefix []byte) (pairs []string) {
	space.Scan(prefix, nil, false, func(key, value []byte) bool {
		if bytes.HasPrefix(key, prefix) {
			pairs = append(pairs, string(key)+"="+string(value))
		}
		return true
	})
	return pairs
}

// Erase deletes the keys with a prefix, behind the back of the shard's machine.
func (sh *Shard) Erase(prefix byte) { sh.leader.space.DeleteRange([]byte{prefix}, []byte{prefix + 1}) }

// Stored returns how many of the leader's keys begin with a byte.
func (sh *Shard) Stored(prefix byte) int { return len(dump(sh.leader.space, []byte{prefix})) }

// Kept counts the requests that have been answered and are past their deadlines, but are still in memory.
func (sh *Shard) Kept() (n int) {
	sh.leader.served = slices.DeleteFunc(sh.leader.served, (*shard.Request).Answered)
	runtime.GC()
	for _, p := range sh.requests {
		if req := p.Value(); req != nil && req.Answered() && req.Deadline < sh.stage.now {
			n++
		}
	}
	return n
}

// Report returns what the leader would tell the catalog.
func (sh *Shard) Report() *wire.Report {
	report := &wire.Report{}
	if sh.leader != nil {
		sh.leader.Report(report)
	}
	return report.CloneVT()
}

// Submit gives the shard a client's request at once.
func (sh *Shard) Submit(req *wire.Request, timeout time.Duration, respond func(*wire.Reply)) {
	sh.serve(req, shard.Address{}, timeout, respond)
}

// serve gives a request to the leader, or if there is none offers it to the follower.
func (sh *Shard) serve(body *wire.Request, from shard.Address, timeout time.Duration, respond func(*wire.Reply)) {
	req := sh.newRequest(body, from, timeout, respond)
	if t := sh.leader; t != nil {
		t.served = append(slices.DeleteFunc(t.served, (*shard.Request).Answered), req)
		t.Serve(req)
		return
	}
	sh.offerToFollower(req)
}

// SubmitToFollower gives a client's request to a follower, which applies each command as it commits.
func (sh *Shard) SubmitToFollower(req *wire.Request, timeout time.Duration, respond func(*wire.Reply)) {
	sh.offerToFollower(sh.newRequest(req, shard.Address{}, timeout, respond))
}

// newRequest makes a request that ends at its deadline, as the host's do.
func (sh *Shard) newRequest(body *wire.Request, from shard.Address, timeout time.Duration, respond func(*wire.Reply)) *shard.Request {
	req := shard.NewRequest(body.CloneVT(), from, sh.stage.now+timeout, func(reply *wire.Reply) { respond(reply.CloneVT()) })
	req.Memory, sh.requests = sh.Memory, append(sh.requests, weak.Make(req))
	sh.stage.after(timeout, func() {
		switch {
		case req.Answered():
		case req.Proposed:
			req.Fail(api.Errorf(api.Error_OUTCOME_UNKNOWN, "the deadline has passed"))
		case req.Late != nil:
			req.Fail(req.Late())
		default:
			req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the deadline has passed"))
		}
	})
	return req
}

func (sh *Shard) offerToFollower(req *shard.Request) {
	if sh.follower == nil {
		sh.follower = sh.restore()
		sh.reader = sh.follower.Read(&env{Shard: sh})
	}
	if !sh.reader.Read(req) {
		req.Fail(api.Errorf(api.Error_NOT_LEADER, "a follower does not answer this"))
	}
}

// env is the world as one replica sees it.
type env struct {
	// turns has the requests whose jobs wait, run or rest, in order.
	turns []*shard.Request
	*Shard
	node api.NodeID // each term's leader has its own
	dead bool
}

func (e *env) Now() time.Duration        { return e.stage.now }
func (e *env) Wall() time.Time           { return e.stage.Wall().Add(e.Suspended) }
func (*env) ClockDispute() time.Duration { return 0 }
func (e *env) ClusterTime() time.Time    { return e.stage.Wall().Add(e.stage.ClockError) }
func (e *env) Rand() *rand.Rand          { return e.stage.rand }
func (e *env) Log() *slog.Logger         { return slog.New(slog.DiscardHandler) }

// Adopt does nothing at a follower, which never crashes.
func (e *env) Adopt(*shard.Request) {}

func (e *env) Share(_ *shard.Request, work func()) {
	e.freeAt = max(e.freeAt, e.Now()) + e.Cost
	if e.Shares++; e.Cost > 0 {
		e.After(e.freeAt-e.Now(), work)
	} else if e.Busy > 0 {
		e.After(e.Busy, work)
	} else {
		work()
	}
}

func (e *env) FanOut(req *shard.Request, rows int, work func()) {
	gate := e.Gate()
	gate.Join(req.AtGate(e, rows, func(hold sched.Hold) {
		if !e.dead {
			e.Share(req, func() {
				work()
				gate.Release(hold)
			})
		}
	}))
}

// Gate returns that of the shard's lane, which it has to itself.
func (sh *Shard) Gate() *sched.Gate {
	if sh.gate == nil {
		sh.gate = sched.NewGate(&env{Shard: sh}, func(f func()) { sh.stage.after(0, f) })
	}
	return sh.gate
}

func (e *env) MayHaveForgotten(since []*wire.Incarnation) bool {
	return !slices.EqualFunc(e.vector, since, (*wire.Incarnation).EqualVT)
}

func (e *env) View() *topology.View {
	if e.Shard.View != nil {
		return e.Shard.View
	}
	return e.stage.view
}

func (e *env) After(d time.Duration, f func()) {
	e.stage.after(d, func() {
		if !e.dead {
			f()
		}
	})
}

// CallFor loses every cancel, as the network may.
func (e *env) CallFor(_ *shard.Request, to api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	hold := e.Gate().Hold(req.Rows())
	e.Call(to, req, timeout, func(reply *wire.Reply) {
		e.Gate().Release(hold)
		done(reply)
	})
}

// Call repeats a request only after a failover. If the test loses it, it times out.
func (e *env) Call(to api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	callee, finished := e.stage.shards[to], false
	finish := func(reply *wire.Reply) {
		if !finished && !e.dead {
			finished = true
			done(reply)
		}
	}
	e.After(timeout, func() { finish(&wire.Reply{Error: api.Errorf(api.Error_UNAVAILABLE, "the call timed out")}) })
	var send func()
	respond := func(reply *wire.Reply) {
		if reply.Error.GetCode() == api.Error_NOT_LEADER {
			callee.parked = append(callee.parked, send)
			return
		}
		e.stage.queue(&Step{Kind: Answer, Reply: reply, From: e.ID, To: to, Request: req, take: func() { finish(reply) }})
	}
	send = func() {
		if to == api.CatalogShard {
			respond(&wire.Reply{Result: &wire.Reply_Catalog{Catalog: e.stage.Catalog(e.ID, req.GetCatalog())}})
		} else if !finished && !e.dead {
			e.stage.queue(&Step{Kind: Send, From: e.ID, To: to, Request: req, take: func() { callee.serve(req, e.address(), timeout, respond) }})
		}
	}
	send()
}

func (e *env) Tell(to shard.Address, req *wire.Request) {
	callee := e.stage.shards[to.Shard]
	req = req.CloneVT()
	e.stage.queue(&Step{Kind: Send, From: e.ID, To: to.Shard, Request: req, take: func() {
		if callee.leader != nil && callee.leader.node == to.Node {
			callee.serve(req, e.address(), time.Second, func(*wire.Reply) {})
		}
	}})
}

func (e *env) address() shard.Address { return shard.Address{Node: e.node, Shard: e.ID} }

type term struct {
	env
	*replica
	shard.Leader
	number api.Term
	served []*shard.Request
}

func (t *term) Adopt(req *shard.Request) { t.served = append(t.served, req) }

func (t *term) Number() api.Term { return t.number }

func (t *term) CrashVector() []*wire.Incarnation { return t.vector }

func (t *term) MajorityGivenUp() bool { return t.Shard.MajorityGivenUp }

func (t *term) MissesMajority() bool { return t.FollowersDown }

func (t *term) HasReplicaDown(id api.ShardID) bool {
	other := t.stage.shards[id]
	return other != nil && other.leader == nil
}

func (t *term) tick() {
	t.After(shard.TickInterval-t.Now()%shard.TickInterval, func() {
		t.tick()
		t.Gate().Tick()
		t.Tick()
		if t.leader == t && t.Now()%time.Second < shard.TickInterval {
			t.append(save)
		}
	})
}

// Propose makes a step that, if the test keeps it past its term, gets into a later term's log.
func (t *term) Propose(command []byte, done func(any)) {
	command = bytes.Clone(command)
	t.queueIfLeading(&Step{Kind: Commit, Command: command, take: func() {
		if t.commands == nil {
			t.commands = map[int][]byte{}
		}
		t.commands[len(t.log)] = command
		result := t.append(func(m shard.Machine) any { return m.Apply(command) })
		if done != nil && t.leader == t {
			done(result)
		}
	}})
}

func (t *term) Barrier(_ *shard.Request, done func()) {
	t.queueIfLeading(&Step{Kind: Barrier, take: done})
}

func (*term) AwaitThirdClock(*shard.Request, func()) func(func()) {
	return func(done func()) { done() }
}

// UnderProviso leaves it to the test to say whether the leader still led when the call began.
func (t *term) UnderProviso(req *shard.Request, answer func()) bool {
	if req.Attester == 0 || req.Proviso != nil {
		return false
	}
	req.Proviso = &api.Proviso{}
	answer()
	return true
}

func (t *term) FullDisk() *wire.FullDisk { return t.Disk }

func (t *term) queueIfLeading(step *Step) {
	if step.From, step.To, step.leader = t.ID, t.ID, t; t.leader == t {
		t.stage.queue(step)
	}
}

func (t *term) AgreedTime() time.Time { return t.ClusterTime().Add(-t.stage.Disputed) }

func (t *term) SureTime() (time.Time, bool) {
	if t.stage.Unsure {
		return time.Unix(0, 0), false
	}
	return t.ClusterTime(), true
}

func (t *term) WatchCopies() func() []api.ReplicaID { return func() []api.ReplicaID { return nil } }

func (*term) Hurry() {}

func (t *term) ReadAside(read func(kv.Reader), done func()) {
	read(t.leader.space)
	t.After(0, func() { t.queueIfLeading(&Step{Kind: Aside, take: done}) })
}

func (*env) Causes() *cause.Counter { return nil }

func (*term) AwaitClocks(done func())                                  { done() }
func (*term) ReadClocks() *peerclock.Readings                          { return nil }
func (*term) Elapsed(*peerclock.Readings, time.Duration) time.Duration { return 0 }
