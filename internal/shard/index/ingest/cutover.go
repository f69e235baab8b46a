package ingest

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A source that is split or merged ends its last feed with its seal. Once all the parents of that step have, the
// shard logs a cutover (state/cutover.go). Until then the children are strangers, whose intents and tokens wait.
//
// To this shard a child is like a parent's next leader. It had committed nothing when the parents last proved that the shard
// was current, and it marks for as long as their leases can last. So it inherits both, and pages go on as before.

// cutovers is what the leader keeps for that.
type cutovers struct {
	// waiting holds the requests that name a shard which may be about to become a source. Open requests bound it.
	waiting []*wait
	// writes keeps SourceWrites from jumping.
	writes uint64

	// These are as of one version of the catalog, and the present sources.
	version  uint64
	table    uint64        // the version of its table
	former   []api.ShardID // the sources that are not among the table's ranges
	unlisted []api.ShardID // those that it does not list at all
}

// AfterCutover calls done once the sources may have changed, unless the request is answered first.
func (in *Ingester) AfterCutover(req *shard.Request, done func()) {
	in.cutovers.waiting = append(in.cutovers.waiting, &wait{req: req, sources: 1, done: done})
}

func (in *Ingester) wakeWaiting() {
	waiting := in.cutovers.waiting
	in.cutovers.waiting = nil
	for _, w := range waiting {
		w.arrive()
	}
}

// FormerSources returns the sources that a version of the table has replaced. The catalog keeps them for as long as any shard says so.
func (in *Ingester) FormerSources() (tableVersion uint64, shards []api.ShardID) {
	c := in.compareWithCatalog()
	return c.table, c.former
}

func (in *Ingester) compareWithCatalog() *cutovers {
	c, view := &in.cutovers, in.term.View()
	if c.version == view.Version {
		return c
	}
	table := view.Table(in.state.Table.Id)
	c.version, c.table, c.former, c.unlisted = view.Version, table.GetVersion(), nil, nil
	ranges := table.GetRanges()
	for _, r := range in.state.Table.Ranges {
		if view.Shard(r.Shard) == nil {
			c.unlisted = append(c.unlisted, r.Shard)
		}
		if len(ranges) > 0 && ranges[topology.Locate(ranges, r.Start)].Shard != r.Shard {
			c.former = append(c.former, r.Shard)
		}
	}
	return c
}

// tickCutovers has the index rebuilt if a source has left the catalog before its time. One of the two must have been rolled back.
func (in *Ingester) tickCutovers() {
	if c := in.compareWithCatalog(); len(c.unlisted) > 0 && c.table >= in.state.Table.Version {
		position, _ := in.state.Source(c.unlisted[0])
		in.askForRebuild(in.sources[position], "the index lacks the last changes of a shard that has been split or merged")
	}
	in.wakeWaiting()
}

// unaccounted reports whether a position is neither a source's, nor one that an ancestor passed on.
// It is then of a child that has yet to become a source, or else of a write that was lost or never made.
func (in *Ingester) unaccounted(at token.Position) bool {
	return in.sourceAt(at.Shard) == nil && in.state.Lacks(at)
}

// account calls done once a cutover has accounted for a position, or else refuses the request. A child commits only after
// its parents' seals, and a sealed shard proves nothing. So the position is of no child if every source has proved
// current since its query came.
func (in *Ingester) account(req *shard.Request, at token.Position, since time.Duration, done func()) {
	switch {
	case !in.unaccounted(at):
		done()
	case in.provenForAll().current.Monotonic > since:
		req.Fail(token.NoSuchWrite(at.Shard))
	default:
		req.Late = in.notCurrent
		in.AfterCutover(req, func() { in.account(req, at, since, done) })
	}
}

// cutOverIfReady proposes a step's cutover once all that its parents have sent is visible. The command then follows theirs in the log.
func (in *Ingester) cutOverIfReady(step *api.ReshardStep) {
	var parents []*source
	for _, r := range step.Parents {
		s := in.sourceAt(r.Shard)
		if s == nil || s.replaced || s.queued > 0 || !slices.EqualFunc(s.seal.GetChildren(), step.Children, (*api.Range).EqualVT) {
			return
		}
		parents = append(parents, s)
	}
	if !in.state.ScannedAll() { // The catalog waits for every build, so one of the two has been rolled back.
		in.askForRebuild(parents[0], "a shard has been split or merged before the index had its scan")
		return
	}
	for _, s := range parents {
		s.replaced = true
	}
	// The queue may be calling, and must not be changed from within.
	in.term.After(0, func() {
		in.proposeAdmitted()
		in.log.Propose(&wire.IndexCommand{Cutover: step}, func(any) { in.cutOver(step) })
	})
}

// cutOver follows the state, which has just applied the cutover.
func (in *Ingester) cutOver(step *api.ReshardStep) {
	failpoint.Hit("index-cut-over")
	in.stirAll()
	at, _ := in.state.Source(step.Children[0].Shard)
	parents, writes := in.sources[at:at+len(step.Parents)], in.SourceWrites()
	inherited := parents[0].proven
	var catchUps []catchUp
	for _, p := range parents {
		inherited.limitTo(&p.proven)
		catchUps = append(catchUps, p.catchUps...)
		p.refuteWaits(p.received, math.MaxUint64)
	}
	var children []*source
	for i := range step.Children {
		child := in.newSource(at + i)
		child.proven = inherited
		children = append(children, child)
	}
	in.sources = slices.Concat(in.sources[:at], children, in.sources[at+len(parents):])
	for position, s := range in.sources {
		s.position = position
	}
	in.marks.CutOver(at, step)
	for _, p := range parents {
		in.passOnHidden(p)
	}
	in.divide()
	in.cutovers.writes += writes - in.SourceWrites()
	in.cutovers.version, in.overallOutdated = 0, true

	// A parent proves nothing after its seal, so whoever waits for its present now waits for its children's.
	for _, c := range catchUps {
		c.sources += len(children) - 1
		for _, child := range children {
			in.awaitPresent(child, c.wait)
		}
	}
	for _, child := range children {
		in.fetch(child)
	}
	in.wakeWaiting()
}
