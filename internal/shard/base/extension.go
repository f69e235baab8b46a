package base

import (
	"math"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An index shard that hears nothing from this shard has its lease extended by the catalog, so that its pages go on while this
// shard is stalled. A lease therefore does not run out by time alone. Before the leader does without marks, it has the catalog
// log the end of all leases that it or any earlier leader has granted, and waits for the last extension to run out.
// catalog/leases.go is the other side, and model/extension.pml checks the rules.

const (
	forever        = time.Duration(math.MaxInt64)
	endLeasesRetry = 100 * time.Millisecond
	// endLeasesTimeout outlasts an election at the catalog.
	endLeasesTimeout = 2 * time.Second
)

// leaseEnd is the last end that the catalog has logged for this leader.
type leaseEnd struct {
	// needed says that the table's leases may be extended, by its logged definition or by a first end in the view.
	needed, logged bool
	// It covers the grants from before askedAt, whose extensions have run out at overAt.
	askedAt, overAt time.Duration
	asking          bool
}

// followExtensions must be called at the election, before anything depends on leases, and at each tick.
// The catalog extends nothing until it has logged a first end, which thus shows that every later leader will follow this rule.
// After a restore the log may lack the definition again, but the view is then confirmed, and has that end.
func (ls *lessor) followExtensions() {
	l, view := ls.leader, ls.leader.term.View()
	listed := view.Shard(l.id)
	ls.end.needed = ls.end.needed || l.table.GetExtendsLeases() || listed.GetLeasesEnded() != 0
	if l.table.GetExtendsLeases() && listed != nil && listed.LeasesEnded == 0 && !ls.end.logged {
		ls.askToEndLeases()
	}
}

// marksUntil returns when every lease of an index shard will have run out, with its extensions.
func (f *feed) marksUntil() time.Duration {
	until := f.grantsUntil()
	switch {
	case f.lapsed, !f.end.needed:
		return until
	case f.end.logged && until-leaseWait < f.end.askedAt:
		return max(until, f.end.overAt)
	}
	return forever
}

// endExtensions sees to it that an index shard's lease runs out, unless that gets another. It is to be repeated while that matters.
func (ls *lessor) endExtensions(f *feed) {
	if f.marksUntil() == forever {
		ls.askToEndLeases()
	}
}

// allLeasesOver reports whether the leases of all earlier leaders have run out. It sees to it that they will.
func (ls *lessor) allLeasesOver() bool {
	now, grantsOverAt := ls.leader.term.Now(), ls.leader.electedAt+leaseWait
	if !ls.end.needed {
		return now >= grantsOverAt
	}
	if !ls.end.logged && now >= grantsOverAt-markTimeout {
		ls.askToEndLeases()
	}
	return ls.end.logged && now >= max(grantsOverAt, ls.end.overAt)
}

// askToEndLeases first passes a barrier. A leader without a majority can commit nothing, and so needs no end. It could not
// grant again either, so its end would fail every page that has one of its rows, for as long as it is stalled.
func (ls *lessor) askToEndLeases() {
	if !ls.end.asking {
		ls.end.asking = true
		ls.leader.term.Barrier(&shard.Request{Request: &wire.Request{}}, ls.callCatalog)
	}
}

func (ls *lessor) callCatalog() {
	l, end := ls.leader, &ls.end
	ask, askedAt := &wire.CatalogRequest{Op: &wire.CatalogRequest_EndLeases{EndLeases: true}}, l.term.Now()
	l.term.Call(api.CatalogShard, &wire.Request{Op: &wire.Request_Catalog{Catalog: ask}}, endLeasesTimeout, func(reply *wire.Reply) {
		answer := reply.GetCatalog()
		if answer == nil {
			l.term.After(endLeasesRetry, func() { end.asking = false })
			return
		}
		*end = leaseEnd{needed: true, logged: true, askedAt: askedAt, overAt: l.term.Now() + time.Duration(answer.ExtendedForMs)*time.Millisecond}
		ls.lapses.dueAt = 0
	})
}
