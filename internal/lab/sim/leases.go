package sim

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A lease that wrongly covers a row reaches a client only if a page asks for that
// row before the change arrives, which is too rare to find. So every removal of an
// entry, or of the record that one carries, is held to every lease, whether or not anybody asked.

// leases is what the leaders of one index shard have been told, and what happened to its entries.
type leases struct {
	// terms has that of each leader which has sent a fetch.
	terms    map[api.LeaderID]api.Term
	granted  []grant
	marks    map[mark]time.Duration // when each arrived
	removals []removal
	// joined has, by epoch, the last leader that has joined it and got a lease.
	joined map[uint64]joining
	// standing has, by record, the attempts whose changes here have left their marks standing.
	standing map[string][]*wire.Attempt
	// resolved is a base shard's watermark, as its commits have raised it.
	resolved *wire.Attempt
	// carrying holds the keys of the entries that a write has given their records.
	carrying map[string]bool
	// hidden is a base shard's. For each change that nobody has been shown yet, it has what notes its removal.
	hidden map[api.LSN]func()
	// invalidations are the hidden changes that have a mutation here. Some may have been shown since.
	invalidations []invalidation
	// alsoHas is a shadow's. It lists, by source, the hidden changes that were sent here too.
	alsoHas map[api.ShardID][]api.LSN
	// hides lists, by source, the changes that this index shard was told to hide, and has not been told to show.
	hides map[api.ShardID][]api.LSN
}

type joining struct {
	fetch *wire.Fetch
	// at is the source's LSN when this leader first joined.
	at api.LSN
}

type grant struct {
	leader  api.LeaderID
	source  api.ShardID
	term    api.Term
	through api.LSN
	until   time.Duration
}

// mark names the record, the term of the index shard, and the attempt at the source.
type mark struct {
	key               string
	term, attemptTerm api.Term
	sequence          uint64
}

// removal has the mark that the index shard's latest leader should have had.
type removal struct {
	mark
	source api.ShardID
	lsn    api.LSN
	at     time.Duration
	// inherited has the earlier attempts whose marks would do as well.
	inherited []*wire.Attempt
}

func markOf(key []byte, term api.Term, attempt *wire.Attempt) mark {
	return mark{string(key), term, attempt.Term, attempt.Sequence}
}

func (l watchedLeader) noteMark(intent *wire.Intent) {
	if m := markOf(intent.Key[intent.RecordAt:], l.term, intent.Attempt); l.truth.marks[m] == 0 {
		l.truth.marks[m] = l.process.now
	}
}

func (w *watched) noteGrant(source api.ShardID, fetch *wire.Fetch, feed *wire.Feed, sent time.Duration) {
	w.noteRevealed(source, feed)
	if feed.GetLease() {
		if w.truth.terms[fetch.Leader] == 0 && !w.truth.partial {
			w.process.fail("shard %d got a lease for a leader whose term is not known, so it cannot be checked", w.id)
		}
		w.truth.granted = append(w.truth.granted, grant{fetch.Leader, source, w.truth.terms[fetch.Leader], feed.Through, sent + wire.SourceLeaseTime})
		// A shadow that has its leases may take the name at any moment, and then shows all that it has.
		for _, version := range w.truth.alsoHas[source] {
			w.process.truths[source].show(version)
		}
		delete(w.truth.alsoHas, source)
	}
}

// noteExtensions prolongs the last lease that each source had granted to a leader.
func (w *watched) noteExtensions(ask *wire.ExtendLeases, reply *wire.CatalogReply, term api.Term, sent time.Duration) {
	for _, source := range ask.GetSources() {
		if reply == nil || slices.Contains(reply.Unextended, source) {
			continue
		}
		var last grant
		for _, g := range w.truth.granted {
			if g.source == source && g.term == term && g.through >= last.through {
				last = g
			}
		}
		if last.source != 0 {
			last.until = sent + wire.SourceLeaseTime
			w.truth.granted = append(w.truth.granted, last)
			w.process.stats.Extensions++
		}
	}
}

// noteRevealed takes a hidden change for shown once a feed lets an index shard show it.
func (w *watched) noteRevealed(source api.ShardID, feed *wire.Feed) {
	if len(w.truth.hides[source]) == 0 {
		return
	}
	w.truth.hides[source] = slices.DeleteFunc(w.truth.hides[source], func(version api.LSN) bool {
		if version > feed.GetRevealed() || slices.ContainsFunc(feed.Hidden, func(e *wire.Mutation) bool { return e.Version == version }) {
			return false
		}
		w.process.truths[source].show(version)
		return true
	})
}

func (w *watched) noteJoining(fetch *wire.Fetch, feed *wire.Feed) {
	if feed.Epoch == 0 || !feed.Lease {
		return
	}
	if w.truth.joined == nil {
		w.truth.joined = map[uint64]joining{}
	}
	if last := w.truth.joined[feed.Epoch].fetch.GetLeader(); fetch.Leader != last && w.truth.terms[fetch.Leader] >= w.truth.terms[last] {
		w.truth.joined[feed.Epoch] = joining{fetch, feed.Through}
	}
}

// checkSummary takes the summary of a source that had reached some LSN when it was asked. It counts as a
// lease for whoever has joined its epoch, whether or not that leader uses it. A summary from before a leader joined
// was asked for by an earlier one, whose process may read it only after a pause.
func (w *watched) checkSummary(source api.ShardID, summary wire.Summary, reached api.LSN, sent time.Duration) {
	if summary.Epoch > wire.NoEpoch && summary.Through < reached {
		w.process.fail("shard %d took a stale summary from shard %d: at LSN %d, after %d was committed",
			w.id, source, summary.Through, reached)
	}
	if j := w.truth.joined[summary.Epoch]; j.fetch != nil && j.at <= summary.Through {
		w.noteGrant(source, j.fetch, &wire.Feed{Lease: true, Through: summary.Through}, sent)
	}
}

// checkCarried finds a change that carries a later one's record. That shows only if a feed is cut short between the two, which is too rare to find.
func (w *watched) checkCarried(feed *wire.Feed) {
	for i, e := range feed.GetMutations() {
		outdates := func(later *wire.Mutation) bool {
			return later.Op != wire.Mutation_RELEASE && later.RecordVersion == 0 && bytes.Equal(later.Key, e.Key)
		}
		if len(e.Fields) > 0 && e.RecordVersion == 0 && w.process.definitionOf(w.id).GetUnique() && slices.ContainsFunc(feed.Mutations[i+1:], outdates) {
			w.process.fail("shard %d was sent a record that its source no longer has, as of LSN %d", w.id, e.Version)
		}
	}
}

// noteCommit is called as the first replica applies it.
func (w *watched) noteCommit(c *wire.Commit) {
	c = c.CloneVT()
	defer w.noteStanding(c)
	for _, e := range c.Mutations {
		t := w.process.truths[e.Shard]
		if t == nil || !e.ChangesEntry() {
			continue
		}
		invalidatesElsewhere := func(other *wire.Mutation) bool { return other.Invalidates && other.Shard != e.Shard }
		if e.Hidden {
			t.hides[w.id] = append(t.hides[w.id], e.Version)
		} else if slices.ContainsFunc(c.Mutations, invalidatesElsewhere) {
			if t.alsoHas == nil {
				t.alsoHas = map[api.ShardID][]api.LSN{}
			}
			t.alsoHas[w.id] = append(t.alsoHas[w.id], e.Version)
		}
		repair := e.RecordVersion != 0
		if e.Op == wire.Mutation_DELETE || t.carrying[string(e.Key)] && !repair {
			key := e.Key[e.RecordAt:]
			ended := func(a *wire.Attempt) bool { return a.Term != c.Attempt.Term || a.Before(w.truth.resolved) }
			inherited := slices.DeleteFunc(slices.Clone(t.standing[string(key)]), ended)
			remove := func() {
				own := markOf(key, t.term, c.Attempt)
				t.removals = append(t.removals, removal{own, w.id, e.Version, w.process.now, inherited})
			}
			if e.Invalidates {
				w.truth.hidden[e.Version] = remove
				t.invalidations = append(t.invalidations, invalidation{w.id, e.Version, w.process.now})
			} else {
				remove()
			}
		}
		t.carrying[string(e.Key)] = e.Op == wire.Mutation_PUT && (e.Carries || len(e.Fields) > 0) && w.process.definitionOf(e.Shard).GetUnique()
	}
}

// noteStanding follows which marks a commit leaves standing, and which it ends.
func (w *watched) noteStanding(c *wire.Commit) {
	if resolved := (&wire.Attempt{Term: c.Attempt.GetTerm(), Sequence: c.Resolved}); w.truth.resolved.Before(resolved) {
		w.truth.resolved = resolved
	}
	for _, e := range c.Mutations {
		switch t, key := w.process.truths[e.Shard], string(e.Key[e.RecordAt:]); {
		case t == nil:
		case !e.MarkStands:
			delete(t.standing, key)
		case t.standing == nil:
			t.standing = map[string][]*wire.Attempt{key: {c.Attempt}}
		default:
			t.standing[key] = append(t.standing[key], c.Attempt)
		}
	}
}

// noteShown is called with every answer of a shard. A hidden change counts as a removal from the first that shows it.
func (w *world) noteShown(id api.ShardID, reply *wire.Reply) {
	t := w.truths[id]
	for _, version := range append([]api.LSN{reply.GetWrite().GetVersion(), reply.GetGet().GetVersion()}, reply.GetRead().GetVersions()...) {
		if t != nil {
			t.show(version)
		}
	}
}

func (l *leases) show(version api.LSN) {
	if remove := l.hidden[version]; remove != nil {
		remove()
		delete(l.hidden, version)
	}
}

// showHidden is called when a child serves, and so may show any change of this shard.
func (l *leases) showHidden() {
	for _, version := range slices.Sorted(maps.Keys(l.hidden)) {
		l.hidden[version]()
	}
	clear(l.hidden)
}

// noteDefinition is called as the first replica of a base shard applies a command. If that removes a build, the
// shard places no further marks there, which is as good as removing every entry unmarked.
func (w *watched) noteDefinition(command []byte) {
	var c wire.BaseCommand
	wire.MustReread(&c, command)
	if c.Fill != nil {
		w.noteFill(c.Fill)
	}
	w.checkTrim(c.Advance)
	if c.Define == nil || c.Define.Dropping || c.Define.Version <= w.truth.table.GetVersion() {
		return
	}
	w.noteParent(c.Define.CloneVT())
	for _, x := range w.truth.table.GetIndexes() {
		if !fed(x) || fed(topology.Build(c.Define, x.Build)) {
			continue
		}
		for _, r := range x.Ranges {
			if t := w.process.truths[r.Shard]; t != nil {
				t.removals = append(t.removals, removal{mark{term: t.term}, w.id, math.MaxUint64, w.process.now, nil})
			}
		}
	}
	w.truth.table = c.Define.CloneVT()
}

func fed(x *api.Index) bool {
	return x.GetState() == api.Index_READY || x.GetState() == api.Index_RETIRING
}

func (w *world) definitionOf(id api.ShardID) *api.IndexDefinition {
	s := w.view.Shard(id)
	return topology.Build(w.view.Table(s.GetTable()), s.GetBuild()).GetDefinition()
}

// check excuses the leases of a deposed leader, which can confirm no page. A child is bound by the leases of its ancestors.
func (l *leases) check(id api.ShardID, truths map[api.ShardID]*truth) error {
	for _, r := range l.removals {
		inTime := func(m mark) bool { return l.marks[m] != 0 && l.marks[m] <= r.at }
		stands := func(a *wire.Attempt) bool { return inTime(markOf([]byte(r.key), r.term, a)) }
		if inTime(r.mark) || slices.ContainsFunc(r.inherited, stands) {
			continue
		}
		for _, g := range l.granted {
			if bound := g.source == r.source || slices.Contains(truths[r.source].ancestors, g.source); bound && g.term >= r.term && g.through < r.lsn && r.at < g.until {
				return fmt.Errorf("at %.6fs: shard %d removed an unmarked entry at LSN %d, under a lease of shard %d in term %d", r.at.Seconds(), r.source, r.lsn, id, g.term)
			}
		}
	}
	return nil
}
