package sim

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	replication "github.com/ledgerline/ledgerline/internal/replication/replica"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
	"github.com/ledgerline/ledgerline/internal/shard/index"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// truth is what any replica of one shard has ever done. It catches a fault in
// replication when it happens, whether or not a client would have noticed.
type truth struct {
	// busiest is the first value that an index shard has reported as such.
	busiest []byte
	// digests holds, for each command, a digest of the log up to it.
	digests []uint64
	// entries holds a digest of each entry applied, by index. Not every entry has commands.
	entries map[uint64]uint64
	leaders map[api.Term]*process // by term
	term    api.Term              // the latest that had a leader
	reached api.LSN               // the highest LSN of a change that any replica has applied, or any leader pushed
	// written holds the last write of each key.
	written map[string]*lastWrite
	// reportedInParts says that a report of pending values has taken several.
	reportedInParts bool
	// altered says that a fault has made a replica differ.
	altered bool
	// replaced holds the nodes on which a running replica has ever taken another state.
	replaced map[api.NodeID]bool
	// verdict is the latest that found a difference, and verdictAt its index.
	verdict   *api.CheckReplicasReply
	verdictAt uint64
	// partial says that the log began before this truth did, so that commands have no digests.
	partial bool
	// witnessed is how many commands of the line some disk that is left had, when others were rolled back.
	witnessed uint64
	// The ancestry outlasts a loss.
	*ancestry
	// lastLoss is the number of the latest disaster in which the shard may have lost writes, or 0.
	lastLoss int
	// forked says that a majority was given up while it ran, so that for a moment the shard has two logs.
	forked bool
	table  *api.Table // as a base shard last logged it
	// finals are the definitions in the last answers that a child has had. Once it serves, it has ancestors.
	finals    []*api.Table
	ancestors []api.ShardID
	// Its parents had dropped changes of the feed up to this time, some of them after it had copied those.
	inheritedFloorUs int64
	leases
}

type lastWrite struct {
	// version is the least that the record has had since.
	version api.LSN
	deleted bool
}

func newTruth() *truth {
	return &truth{ancestry: &ancestry{parents: map[position]position{}, committed: map[[2]uint64]bool{}}, written: map[string]*lastWrite{}, replaced: map[api.NodeID]bool{}, entries: map[uint64]uint64{}, leaders: map[api.Term]*process{}, leases: leases{marks: map[mark]time.Duration{}, terms: map[api.LeaderID]api.Term{}, carrying: map[string]bool{}, hidden: map[api.LSN]func(){}, hides: map[api.ShardID][]api.LSN{}}}
}

func (t *truth) leader() *process { return t.leaders[t.term] }

// watched is a real machine that is held to the truth. Its place in the log is
// kept in front of its state, so it follows restarts and snapshots.
type watched struct {
	shard.Machine
	process *process
	id      api.ShardID
	kind    api.Shard_Kind
	truth   *truth

	position
	// replica is 0 until it has applied an entry.
	replica api.ReplicaID

	space kv.Space
	// stray has the next save alter the state.
	stray bool
	// barrierAt is when a barrier last passed.
	barrierAt time.Duration
	// leader is that of its last term, which was still the latest at ledAt.
	leader shard.Leader
	ledAt  time.Duration
	// ticksToAudit counts down to the next audit of its leader's cache.
	ticksToAudit int
}

func (p *process) open(id api.ShardID, kind api.Shard_Kind, space kv.Space, state []byte) shard.Machine {
	if p.truths[id] == nil {
		p.truths[id] = newTruth()
	}
	w := &watched{process: p, id: id, kind: kind, truth: p.truths[id], space: space}
	if p.replicas[id] != nil {
		w.truth.replaced[p.node] = true
	}
	p.replicas[id] = w
	if state != nil {
		w.commands, w.digest = binary.BigEndian.Uint64(state), binary.BigEndian.Uint64(state[8:])
		state = append([]byte(nil), state[16:]...) // Nil if it is empty, as the host would pass it.
	}
	switch kind {
	case api.Shard_CATALOG:
		w.Machine = catalog.Open(space, state, catalog.Options{AwayAfter: p.awayAfter, AbsentAfter: p.absentAfter, Node: p.node, Sizing: p.sizingLimits(), NodesForFive: p.nodesForFive})
	case api.Shard_BASE:
		options := base.Options{MaxLogBytes: p.maxLogBytes, ChunkRows: p.chunkRows, MarkFirst: p.markFirst, Retention: p.retention, PatchBytes: p.patchBytes}
		options.MaxRecent = p.maxRecent
		if r := p.resharding; r != nil {
			options.PullRows, options.MinDirtyCommits = r.pullRows, r.dirtyCommits
		}
		w.Machine = base.Open(id, space, state, options)
	case api.Shard_INDEX:
		w.Machine = index.Open(id, space, state, index.Options{
			HotRate: p.hotRate, HotReads: p.hotReads, MaxBucketRows: p.maxBucketRows, MaxChecked: p.maxChecked,
			SpanSources: p.spanSources, ManyPairs: p.manyPairs, CacheBytes: p.indexCache,
		})
	}
	return w
}

// noteShelved passes over one that the saved view lists, since the node takes that back.
func (p *process) noteShelved(d *disk) {
	p.shelved = map[api.ReplicaID]bool{}
	view := new(topology.View).Apply(d.view)
	for _, l := range p.logs.Logs() {
		if meta, id := (&wire.ReplicaMeta{}), api.ReplicaID(l.ID()); id != 0 {
			wire.MustDecode(meta, l.Meta())
			p.shelved[id] = meta.Shelved && membership.Find(view.Shard(meta.Shard).GetMembers(), id) == nil
		}
	}
}

func (p *process) applying(id api.ShardID, replica api.ReplicaID, e *raftpb.Entry) {
	if replica >= replication.FirstCopyID || p.shelved[replica] {
		return
	}
	p.machine.disk.used[replica], p.replicas[id].replica = true, replica
	p.truths[id].committed[[2]uint64{e.GetIndex(), digestOf(e)}] = true
	if !p.replicas[id].counts() {
		return
	}
	entries, digest := p.truths[id].entries, digestOf(e)
	if first, ok := entries[e.GetIndex()]; ok && first != digest && !p.truths[id].forked {
		p.fail("replicas of shard %d differ at entry %d, on %s", id, e.GetIndex(), p.machine)
	}
	if _, known := entries[e.GetIndex()]; !known && kindOf(changeIn(e)) == membership.Demote {
		p.stats.Demotions++
	}
	entries[e.GetIndex()] = digest
	p.watchVerdicts(id, e)
	p.springTrap(id, e)
}

// counts reports whether what a replica applies must be of its shard's history.
func (w *watched) counts() bool {
	return w.replica != 0 && !w.process.strays() && (!w.truth.partial || w.process.writtenOff[w.replica] == 0)
}

// checkKept holds a replica to what a restore has left of its shard's history.
func (w *watched) checkKept() {
	if t := w.truth; w.counts() {
		if shared := t.follow(w.position); shared < min(w.commands, t.witnessed) {
			w.process.fail("shard %d has lost commands that a disk still has: %s has others after %d of %d", w.id, w.process.machine, shared, t.witnessed)
		}
	}
}

// checkDeleted finds a replica that a start would make again, empty. It would then
// answer a recovering replica as if it had never held anything, which seldom shows otherwise.
func (p *process) checkDeleted(d *disk) {
	hasLog := func(replica api.ReplicaID) bool {
		return slices.ContainsFunc(p.logs.Logs(), func(l *raftlog.Log) bool { return api.ReplicaID(l.ID()) == replica })
	}
	// A gap can have taken a whole log only if no round of summaries follows it.
	if logs := p.logs.Logs(); len(p.logs.Damage()) > 0 && (len(logs) <= 1 || slices.ContainsFunc(logs[1:], (*raftlog.Log).Doubtful)) {
		maps.DeleteFunc(d.used, func(replica api.ReplicaID, _ bool) bool { return !hasLog(replica) })
	}
	for _, s := range d.view.Shards {
		for _, m := range s.Members {
			if d.used[m.Replica] && !hasLog(m.Replica) {
				p.fail("%s has deleted its replica of shard %d, which its saved catalog still lists", p.machine, s.Id)
			}
		}
	}
}

func (w *watched) State() []byte {
	if w.stray {
		w.stray = false
		w.space.Set(strayKey, []byte{1})
	}
	place := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, w.commands), w.digest)
	return append(place, w.Machine.State()...)
}

func (w *watched) Rows() uint64 {
	if counted, ok := w.Machine.(shard.Counted); ok {
		return counted.Rows()
	}
	return 0
}

func (w *watched) ListPending(to api.ShardID, question *wire.ListPending, unapplied iter.Seq[[]byte]) *wire.PendingValues {
	machine, can := w.Machine.(shard.PendingLister)
	if !can {
		return nil
	}
	said := machine.ListPending(to, question, func(yield func([]byte) bool) {
		unapplied(func(command []byte) bool { return yield(bytes.TrimSuffix(command, nextField)) })
	})
	w.truth.reportedInParts = w.truth.reportedInParts || said.GetMoreAfter() != 0
	return said
}

func (w *watched) ReadBeside(term shard.Term, undecided [][]byte) shard.StandstillReader {
	machine, can := w.Machine.(shard.Standstill)
	if !can {
		return nil
	}
	for i, command := range undecided {
		undecided[i] = bytes.TrimSuffix(command, nextField)
	}
	return machine.ReadBeside(watchedTerm{term, w}, undecided)
}

func (w *watched) Apply(command []byte) any {
	plain := w.readable(command)
	t, before := w.truth, w.position
	w.position = before.after(command)
	t.parents[w.position] = before
	if w.checkKept(); t.partial {
		return w.apply(plain)
	}
	first := before.commands == uint64(len(t.digests))
	if first {
		t.digests = append(t.digests, w.digest)
	} else if t.digests[before.commands] != w.digest {
		w.process.fail("replicas of shard %d differ at command %d, on %s", w.id, before.commands, w.process.machine)
	}
	result := w.apply(plain)
	if first && result == nil && w.kind == api.Shard_BASE {
		w.noteDefinition(plain)
	} else if first && w.kind == api.Shard_INDEX && w.process.resharding != nil {
		w.noteCutover(plain)
	}
	if commit, parts := commitIn(result); commit != nil && first {
		w.noteCommit(commit)
		if commit.Op == wire.Commit_DELETE && len(commit.Request) == 0 {
			w.process.stats.Rich.Expiries++
		}
		for _, m := range commit.Mutations {
			t.reached = max(t.reached, m.Version)
		}
		for _, id := range t.ancestors { // Whatever they say of the present is stale now.
			w.process.truths[id].reached = max(w.process.truths[id].reached, t.reached)
		}
		for _, part := range parts {
			t.noteWrite(part)
		}
	}
	return result
}

// commitIn returns the commit that has an applied command's mutations, if any, and those that have its records.
func commitIn(result any) (*wire.Commit, []*wire.Commit) {
	switch applied := result.(type) {
	case *wire.Commit:
		return applied, []*wire.Commit{applied}
	case *wire.TxnBranch:
		return applied.Change, applied.Parts
	}
	return nil, nil
}

// noteWrite learns a version only from a commit that changes an index.
func (t *truth) noteWrite(c *wire.Commit) {
	if c.Op == wire.Commit_ABORT {
		return
	}
	write := &lastWrite{deleted: c.Op == wire.Commit_DELETE}
	if earlier := t.written[string(c.Key)]; earlier != nil {
		write.version = earlier.version + 1
	}
	for _, m := range c.Mutations {
		write.version = m.Version
	}
	t.written[string(c.Key)] = write
}

func (w *watched) apply(command []byte) any {
	result := w.Machine.Apply(command)
	_, parts := commitIn(result)
	for _, part := range parts {
		w.process.noteTaken(part)
	}
	return result
}

func (w *watched) Lead(term shard.Term) shard.Leader {
	p, t, number := w.process, w.truth, term.Number()
	p.note("%s leads shard %d in term %d", p.machine, w.id, number)
	switch {
	case t.leaders[number] != nil:
		p.fail("shard %d has two leaders in term %d: %s and %s", w.id, number, t.leaders[number].machine, p.machine)
	case w.commands < t.witnessed:
		p.fail("shard %d has lost commands that a disk still has: %s leads with %d of %d", w.id, p.machine, w.commands, t.witnessed)
	case number > t.term && w.commands < uint64(len(t.digests)):
		p.fail("shard %d has lost commands: %s leads with %d of %d", w.id, p.machine, w.commands, len(t.digests))
	}
	w.checkKept()
	if last := t.leader(); last != nil && last.machine != p.machine && p.stats.Faults > 0 {
		p.failedOverAt = p.now
	}
	t.leaders[number], t.term = p, max(t.term, number)
	w.ledAt = p.now
	w.leader = w.Machine.Lead(watchedTerm{term, w})
	return watchedLeader{w.leader, w, number, term, openCalls{}}
}

func (w *watched) Heirs(view *topology.View) ([]api.ShardID, *wire.Request) {
	if parent, ok := w.Machine.(shard.Parent); ok {
		return parent.Heirs(view)
	}
	return nil, nil
}

func (w *watched) Read(env shard.Replica) shard.Reader {
	return w.Machine.Read(watchedEnv{env, w})
}

// A stale read at a base shard reaches a client only if its very record has
// changed, which is too rare to find. So every such read is held to the last
// change that any replica had applied. A mark is held to the latest term likewise.

type watchedLeader struct {
	shard.Leader
	*watched
	term  api.Term
	env   shard.Env
	calls openCalls
}

// valuesPerTick bounds what the audits of a large cache cost, by spacing them.
const valuesPerTick = 32

// Tick holds all that an index's leader has cached to what it has stored, whether or not anybody asks for it.
func (l watchedLeader) Tick() {
	l.Leader.Tick()
	type auditor interface {
		AuditCache(values [][]byte, others int) (audited int, wrong [][]byte)
	}
	index, is := l.Leader.(auditor)
	if l.ticksToAudit--; !is || l.ticksToAudit > 0 {
		return
	}
	audited, wrong := index.AuditCache(nil, math.MaxInt)
	if l.ticksToAudit = audited / valuesPerTick; len(wrong) > 0 {
		l.process.fail("shard %d has cached other rows than it has stored, of value %x", l.id, wrong[0])
	}
}

func (l watchedLeader) Idle() bool {
	idler, may := l.Leader.(shard.Idler)
	return may && idler.Idle()
}

func (l watchedLeader) Pinned() bool {
	pinner, may := l.Leader.(shard.Pinner)
	return may && pinner.Pinned()
}

func (l watchedLeader) Serve(req *shard.Request) {
	if req.CallerChecks {
		l.process.stats.CallerChecked++
	}
	if intent := req.GetIntent(); intent.GetMark() {
		l.noteMark(intent)
	} else if mark := new(wire.Intent); req.GetFeed().Invalidation(mark) {
		l.noteMark(mark)
	}
	l.serveCounted(req)
}

type watchedEnv struct {
	shard.Replica
	*watched
}

func (e watchedEnv) Call(to api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	if held := e.process.fetchesHeldUntil - e.process.now; held > 0 && (req.GetFetch() != nil || req.GetAggregate() != nil) {
		e.After(held, func() { e.Call(to, req, timeout, done) })
		return
	}
	if r := e.process.resharding; r != nil && req.GetPull() != nil && e.process.now < r.pullsHeldUntil {
		e.After(r.pullsHeldUntil-e.process.now, func() { e.Call(to, req, timeout, done) })
		return
	}
	// A branch is usually prepared for too short a time for anything to meet it.
	if p := e.process; req.GetTxnResolution().GetCommit() && !p.healed && p.chance(10) {
		e.After(p.upTo(3*time.Second), func() { e.Call(to, req, timeout, done) })
		return
	}
	if intent := req.GetIntent(); intent != nil && intent.Committed == 0 {
		done = e.late(done)
	}
	e.Replica.Call(to, req, timeout, e.checking(to, req, done))
}

func (e watchedEnv) CallFor(parent *shard.Request, to api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	e.Replica.CallFor(parent, to, req, timeout, e.checking(to, req, done))
}

// checking holds the reply to a call that is about to be made to what its shard has done by now.
func (w *watched) checking(to api.ShardID, req *wire.Request, done func(*wire.Reply)) func(*wire.Reply) {
	var reached api.LSN
	var term api.Term
	var terms map[api.LeaderID]api.Term
	keys, written := req.GetRead().GetKeys(), map[string]*lastWrite{}
	if t := w.process.truths[to]; t != nil && !t.forked {
		reached, term, terms = t.reached, t.term, t.terms
		for _, key := range keys {
			written[string(key)] = t.written[string(key)]
		}
	}
	sent, spanReached := w.process.now, w.process.reachedBy(req.GetAggregate().GetShards())
	losses, summarizedReached := w.process.losses, w.process.reachedBy(req.GetAggregate().GetSummarized())
	return func(reply *wire.Reply) {
		// Every copy of what was noted above may be gone.
		lostSince := func(id api.ShardID) bool {
			t := w.process.truths[id]
			return t != nil && t.lastLoss > losses
		}
		if lostSince(to) {
			reached, term, written = 0, 0, nil
		}
		for i, id := range req.GetAggregate().GetShards() {
			if lostSince(id) {
				spanReached[i] = 0
			}
		}
		if read := reply.GetRead(); read != nil {
			w.process.stats.ReadsChecked++
			if read.Lsn < reached {
				w.process.fail("shard %d took a stale read of shard %d: at LSN %d, after %d was committed", w.id, to, read.Lsn, reached)
			}
			// At a standstill that LSN is only a bound, so each record is judged too.
			for i, version := range read.Versions {
				last := written[string(keys[i])]
				if last != nil && version < last.version && (version != 0 || !last.deleted && last == w.process.truths[to].written[string(keys[i])]) {
					w.process.fail("shard %d took a stale read of shard %d: version %d of a record, after %d was committed", w.id, to, version, last.version)
				}
			}
		}
		if feed := reply.GetFeed(); feed.GetCurrent() && feed.Through < reached {
			w.process.fail("shard %d took a stale proof from shard %d: at LSN %d, after %d was committed", w.id, to, feed.Through, reached)
		}
		if marked := terms[reply.GetMarkedBy()]; marked != 0 && marked < term {
			w.process.fail("shard %d took a deposed leader's answer for a mark: of term %d, after term %d of shard %d began", w.id, marked, term, to)
		}
		w.process.noteShown(to, reply)
		w.checkCarried(reply.GetFeed())
		w.noteGrant(to, req.GetFetch(), reply.GetFeed(), sent)
		for i, id := range req.GetAggregate().GetSummarized() {
			if lostSince(id) {
				summarizedReached[i] = 0
			}
			w.checkSummary(id, reply.GetRefreshes().GetSummaries().At(i), summarizedReached[i], sent)
		}
		if all := req.GetAggregate(); all != nil {
			for i, encoded := range reply.GetRefreshes().GetFeeds() {
				fetch, feed := &wire.Fetch{}, &wire.Feed{}
				wire.MustDecode(fetch, all.Fetches[i])
				wire.MustDecode(feed, encoded)
				w.noteGrant(all.Shards[i], fetch, feed, sent)
				w.noteJoining(fetch, feed)
				if feed.Current && feed.Through < spanReached[i] {
					w.process.fail("shard %d took a stale proof from shard %d: at LSN %d, after %d was committed", w.id, all.Shards[i], feed.Through, spanReached[i])
				}
			}
		}
		done(reply)
	}
}

// late delays a grant while grants are being held.
func (e watchedEnv) late(done func(*wire.Reply)) func(*wire.Reply) {
	return func(reply *wire.Reply) {
		if e.process.holdingGrants && reply.Error == nil {
			e.After(grantDelay, func() { done(reply) })
			return
		}
		done(reply)
	}
}

func (w *world) reachedBy(shards []api.ShardID) []api.LSN {
	reached := make([]api.LSN, len(shards))
	for i, id := range shards {
		if t := w.truths[id]; t != nil {
			reached[i] = t.reached
		}
	}
	return reached
}

type watchedTerm struct {
	shard.Term
	*watched
}

func (t watchedTerm) Call(to api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	if fetch := req.GetFetch(); fetch != nil {
		t.truth.terms[fetch.Leader] = t.Number()
	}
	if fetches := req.GetAggregate().GetFetches(); len(fetches) > 0 {
		var fetch wire.Fetch
		wire.MustReread(&fetch, fetches[0])
		t.truth.terms[fetch.Leader] = t.Number()
	}
	if ask := req.GetCatalog().GetExtendLeases(); ask != nil {
		term, sent, answer := t.Number(), t.process.now, done
		done = func(reply *wire.Reply) {
			t.noteExtensions(ask, reply.GetCatalog(), term, sent)
			answer(reply)
		}
	}
	watchedEnv{t.Term, t.watched}.Call(to, req, timeout, done)
}

func (t watchedTerm) CallFor(parent *shard.Request, to api.ShardID, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	watchedEnv{t.Term, t.watched}.CallFor(parent, to, req, timeout, done)
}

func (t watchedTerm) Tell(to shard.Address, req *wire.Request) {
	t.truth.reached = max(t.truth.reached, req.GetFeed().GetThrough())
	if !t.process.losingPushes {
		t.Term.Tell(to, req)
	}
}
