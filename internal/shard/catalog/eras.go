package catalog

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The log may have lost changes that some node or client has acted on: an operator has given replicas up, or two have
// rebooted together, which is also how a restore from backups looks. The catalog then begins an era, before it confirms
// anything. A copy from the lost branch is no part of that history (topology.History), so its node is sealed.
//
// The leader logs each new crash vector at once. So reboots that come one at a time begin no era.

const (
	// An era passes over at least so many versions, and ids of each kind, since the lost branch may have used them.
	skipped = 1 << 16
	// announceInterval is how often silent nodes are told of the history.
	announceInterval = time.Second
)

// adoptView begins a term. The node knows more than the log in a cluster that has just been bootstrapped, and in one whose log has lost its newest entries.
func (l *leader) adoptView() {
	view := l.term.View()
	if order := l.ahead.History().Compare(view.History()); order == topology.Same || order == topology.Ahead {
		return
	}
	whole := view.Whole()
	lastIDs(l.last, whole)
	if l.ahead.Version > 0 {
		l.beginEra(view)
		return
	}
	l.confirmsFrom = whole.Version
	l.propose(&wire.CatalogChange{Delta: whole}, nil)
}

// tendEra begins an era if one is due, and otherwise logs a crash vector that is new.
func (l *leader) tendEra() {
	switch vector := l.term.CrashVector(); {
	case slices.EqualFunc(vector, l.loggedVector, (*wire.Incarnation).EqualVT) && !l.gaveUp():
	case l.gaveUp() || l.term.MayHaveForgotten(l.loggedVector):
		l.beginEra(l.ahead)
	default:
		l.loggedVector = vector
		l.propose(&wire.CatalogChange{LoggedVector: &wire.CrashVector{Vector: vector}}, nil)
	}
}

// outrunLostVersions begins an era beyond a version that only a lost branch can have given out. That branch may have had eras of its own, and so have got
// further than this one has jumped. The shard would heed no plan or definition meanwhile, and would seem to have logged every seal.
func (l *leader) outrunLostVersions(reports []*wire.Report) {
	for _, r := range reports {
		if lost := max(r.FollowedVersion, r.GetBase().GetTableVersion()); lost > l.ahead.Version {
			l.beginEraBeyond(l.ahead, lost)
		}
	}
}

func (l *leader) gaveUp() bool {
	return shard.GiveUpCount(l.term.Number()) > shard.GiveUpCount(l.ahead.Version)
}

func (l *leader) beginEra(from *topology.View) { l.beginEraBeyond(from, 0) }

// beginEraBeyond logs a whole catalog as the first of a new era. The jumps are random, so that two restores of the same backups share no number.
func (l *leader) beginEraBeyond(from *topology.View, version uint64) {
	random, history := l.term.Rand(), from.History()
	first := max(from.Version, l.ahead.Version, version, uint64(shard.FirstTermAfter(shard.GiveUpCount(l.term.Number())))) + uint64(jump(random))
	era := &api.Era{Id: random.Uint64() | 1, Parent: history.CatalogEra(), After: from.Version, First: first}

	// A shard may have logged a lost version of its plan or its table, and would take the catalog's for the older.
	whole := from.Whole().CloneVT()
	whole.Version = first
	for _, t := range whole.Tables {
		t.Version = first
	}
	for _, s := range whole.Shards {
		if s.Version = first; s.Id == api.CatalogShard {
			s.Eras = append(s.Eras[max(len(s.Eras)+1-topology.MaxEras, 0):], era)
		}
	}
	l.last.Node += api.NodeID(jump(random))
	era.TablesAfter = l.last.Table
	l.last.Table += api.TableID(jump(random))
	era.FirstTable = l.last.Table + 1
	l.last.Build += api.BuildID(jump(random))
	l.last.Shard += api.ShardID(jump(random))
	l.last.Replica += api.ReplicaID(jump(random))
	l.last.ApiKey += jump(random)

	l.loggedVector, l.confirmsFrom = l.term.CrashVector(), first
	l.propose(&wire.CatalogChange{Delta: whole, LoggedVector: &wire.CrashVector{Vector: l.loggedVector}}, nil)
}

func jump(random *rand.Rand) uint32 { return skipped + random.Uint32N(skipped) }

// announceHistory seeks out nodes that were given up in error, or rolled back. They may have gone on with
// a catalog of their own, and then would never call this one. Their agents decide what becomes of them.
func (l *leader) announceHistory() {
	view := l.machine.view
	if !l.roll.called() || view.Version < l.confirmsFrom || l.term.Now() < l.announceAt {
		return
	}
	l.announceAt = l.term.Now() + announceInterval
	told := &wire.CatalogRequest{Op: &wire.CatalogRequest_History{History: &wire.History{Eras: view.History().Eras, Version: view.Version, Led: true}}}
	for _, n := range view.Nodes() {
		if !l.roll.heard.up(n.Id) {
			l.term.Tell(shard.Address{Node: n.Id}, &wire.Request{Op: &wire.Request_Catalog{Catalog: told}})
		}
	}
}

// offerState gives the node its replica's copy of the catalog, if that has been the newer for a while. The copy that a
// node starts with may be older than its log, and not list every node that a restart must ask.
func (m *machine) offerState(env shard.Replica, had uint64) {
	const interval = 500 * time.Millisecond // Two of these are within the time that the agent listens.
	env.After(interval, func() {
		if had > env.View().Version {
			news := &wire.CatalogRequest{Op: &wire.CatalogRequest_News{News: m.view.Whole()}}
			env.Tell(shard.Address{Node: m.options.Node}, &wire.Request{Op: &wire.Request_Catalog{Catalog: news}})
		}
		m.offerState(env, m.view.Version)
	})
}
