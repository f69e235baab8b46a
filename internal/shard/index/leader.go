package index

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// maxIntents bounds them when a shard takes intents but no changes.
const maxIntents = 1 << 14

type leader struct {
	*machine
	term shard.Term

	indexer     *indexer // nil until the build is defined
	validation  validation
	heat        heat
	pace        pace
	heads       *heads
	unconfirmed int // pages that wait for their round
	sharing     sharing
	undecided   undecided
	// The pages with tokens that are waiting for checks.
	readings  []*reading
	spareRows []entry // see recycle
	large     largePages
	// Requests that came before the definition.
	early []*shard.Request
	// A command that this leader proposes once is on its way, or applied.
	defining, retiring bool
	command            []byte // scratch
}

func (m *machine) Lead(term shard.Term) shard.Leader {
	l := &leader{machine: m, term: term, heads: newHeads(m.options.CacheBytes), sharing: sharing{}, undecided: undecided{}}
	l.Tick()
	return l
}

type reader struct {
	*machine
	env shard.Replica
}

func (m *machine) Read(env shard.Replica) shard.Reader { return reader{m, env} }

// Read lets any replica answer a lookup that finds its record: the base shard
// vouches for a hit, wherever the hint came from. Any replica may also be a relay.
func (r reader) Read(req *shard.Request) bool {
	m, env := r.machine, r.env
	q := req.GetQuery()
	if q == nil || m.index == nil || m.refusal(env.View()) != nil {
		return false
	}
	plan, err := m.plan(env.View(), q)
	if err == nil && m.relayable(plan) {
		m.relay(env, m.relaying, req, plan)
		return true
	} else if err != nil || !m.unique() {
		return false
	}
	holders := m.holders(plan.Value)
	if len(holders) == 0 {
		return false
	}
	m.findOwner(env, req, plan.Plan, holders, func() {
		req.Fail(api.Errorf(api.Error_NOT_LEADER, "only the leader of shard %d can say that there is no such record", m.id))
	})
	return true
}

func (l *leader) Serve(req *shard.Request) {
	if l.indexer == nil {
		l.early = append(l.early, req)
		return
	}
	source, fromSource := l.sources[req.From.Shard]
	switch op := req.Op.(type) {
	case *wire.Request_Query:
		l.query(req, op.Query)
	case *wire.Request_Relay:
		l.query(req, op.Relay.Query)
	case *wire.Request_Bucket:
		l.query(req, op.Bucket)
	case *wire.Request_Inspect:
		l.inspect(req, op.Inspect)
	case *wire.Request_Spread:
		l.declareSpread(req, op.Spread)
	default:
		if fromSource {
			l.serveSource(req, source)
		} else {
			req.Fail(api.Errorf(api.Error_INVALID, "shard %d is an index shard, and does not take this request", l.id))
		}
	}
}

func (l *leader) serveSource(req *shard.Request, source int) {
	switch op := req.Op.(type) {
	case *wire.Request_Feed:
		req.Reply(nil)
		l.indexer.take(source, op.Feed, nil)
	case *wire.Request_Intent:
		l.intend(req, source, op.Intent)
	case *wire.Request_Chunk:
		l.takeChunk(req, source, op.Chunk)
	}
}

func (l *leader) intend(req *shard.Request, source int, intent *wire.Intent) {
	switch {
	case req.Answered():
	case l.intentCount() >= maxIntents:
		req.Fail(shard.Overloaded(l.term.Rand(), "index %q has too many writes under way", l.index.Name))
	case !l.unique():
		l.mark(req, source, intent)
	case l.refusesClaims():
		req.Fail(api.Errorf(api.Error_INDEX_NOT_READY, "unique index %q is being rebuilt, and takes no new values until it is ready", l.index.Name))
	case len(l.rivals(intent)) > 0:
		l.contest(req, source, intent)
	default:
		l.propose(&wire.IndexCommand{Source: uint32(source), Intent: intent, Vacant: l.vacant(intent)}, func(result any) {
			switch result.(verdict) {
			case placed:
				failpoint.Hit("intent-placed")
				req.Reply(&wire.Reply{})
			case stale:
				req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the attempt has already been decided"))
			case blocked:
				l.intend(req, source, intent)
			}
		})
	}
}

func (l *leader) intentCount() int { return l.intents.count() + l.indexer.marks.count() }

func (l *leader) Tick() {
	if l.table == nil {
		l.proposeDefinition()
		return
	}
	if l.indexer == nil {
		l.indexer = newIndexer(l)
		for _, req := range l.early {
			l.Serve(req)
		}
		l.early = nil
	}
	if l.leaving(l.term.View()) && !l.retiring && !l.state.Retired {
		l.retiring = true
		l.propose(&wire.IndexCommand{Retired: true}, nil)
	}
	l.indexer.tick()
	l.validate()
	l.judgeHeat()
}

func (l *leader) Report(r *wire.Report) {
	if l.indexer == nil {
		return
	}
	s := l.state
	r.Index = &wire.IndexReport{
		Covered: s.Validated && !s.Lost, Duplicates: l.validation.duplicates, Lost: s.Lost, Retired: s.Retired,
		LagMs: l.indexer.lag().milliseconds(), Spreads: s.Spreads, Intents: uint64(l.intentCount()), Changes: s.Changes,
	}
}

func (l *leader) propose(c *wire.IndexCommand, done func(any)) {
	l.command = wire.Append(l.command[:0], c)
	l.term.Propose(l.command, done)
}

func (l *leader) proposeDefinition() {
	view := l.term.View()
	own := view.Shard(l.id)
	table := view.Table(own.GetTable())
	if x := topology.Build(table, own.GetBuild()); x != nil && !l.defining {
		l.defining = true
		define := &api.Table{Id: table.Id, Name: table.Name, Key: table.Key, Ranges: table.Ranges, Indexes: []*api.Index{x}}
		l.propose(&wire.IndexCommand{Define: define}, func(any) { l.Tick() })
	}
}

// listed returns the build as the catalog now has it, or nil.
func (m *machine) listed(view *topology.View) *api.Index {
	table := view.Table(m.table.Id)
	if table.GetDropping() {
		return nil
	}
	return topology.Build(table, m.index.Build)
}

// leaving reports whether the catalog is taking the build away. A copy of it
// that is older than the shard says nothing.
func (m *machine) leaving(view *topology.View) bool {
	x := m.listed(view)
	return view.Shard(m.id) != nil && (x == nil || x.State != api.Index_BUILDING && x.State != api.Index_READY)
}

// refusal says why the shard answers no queries, or is nil. Only the catalog
// can say that the build's other shards are covered too.
func (m *machine) refusal(view *topology.View) *api.Error {
	switch {
	case m.state.Retired || m.leaving(view):
		return api.Errorf(api.Error_SHARD_GONE, "index %q has been dropped or replaced", m.index.Name)
	case m.state.Lost:
		return api.Errorf(api.Error_INDEX_NOT_READY, "index %q fell too far behind its table, and is being rebuilt", m.index.Name)
	case !m.state.Validated || m.listed(view).GetState() != api.Index_READY:
		return api.Errorf(api.Error_INDEX_NOT_READY, "index %q is still being built", m.index.Name)
	}
	return nil
}

// refusesClaims holds while a unique index that applications rely on cannot
// see every holder, or the build that it replaces may still answer. The catalog
// alone is not enough: it may have given up on this build, or be an old copy.
func (l *leader) refusesClaims() bool {
	if l.state.Lost || !l.index.Rebuild {
		return l.state.Lost
	}
	view := l.term.View()
	x := l.listed(view)
	// The catalog calls a unique rebuild ready only once those that it replaces are gone. A drop does not wait for that.
	retiringAlone := x.GetState() == api.Index_RETIRING && len(topology.Replaced(view.Table(l.table.Id), x)) == 0
	return !l.state.Validated || x.GetState() != api.Index_READY && !retiringAlone
}
