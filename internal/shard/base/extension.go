package base

import (
	"math"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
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
	logged bool
	// It covers the grants from before askedAt, whose extensions have run out at overAt.
	askedAt, overAt time.Duration
	asking          bool
}

// marksUntil returns when every lease of an index shard will have run out, with its extensions.
func (f *feed) marksUntil() time.Duration {
	until := f.grantsUntil()
	switch {
	case f.lapsed:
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
	if !ls.end.logged && now >= grantsOverAt-markTimeout {
		ls.askToEndLeases()
	}
	return ls.end.logged && now >= max(grantsOverAt, ls.end.overAt)
}

func (ls *lessor) askToEndLeases() {
	l, end := ls.leader, &ls.end
	if end.asking {
		return
	}
	end.asking = true
	ask, askedAt := &wire.CatalogRequest{Op: &wire.CatalogRequest_EndLeases{EndLeases: true}}, l.term.Now()
	if !l.hasFormat6() {
		// Nothing is extended at an earlier format, but only the catalog can tell that it is still at that.
		ask.Op = &wire.CatalogRequest_Read{Read: l.term.View().Read()}
	}
	l.term.Call(api.CatalogShard, &wire.Request{Op: &wire.Request_Catalog{Catalog: ask}}, endLeasesTimeout, func(reply *wire.Reply) {
		answer := reply.GetCatalog()
		if answer == nil || answer.Delta.GetFormat() >= version.Format6 {
			l.term.After(endLeasesRetry, func() { end.asking = false })
			return
		}
		*end = leaseEnd{logged: true, askedAt: askedAt, overAt: l.term.Now() + time.Duration(answer.ExtendedForMs)*time.Millisecond}
		ls.lapses.dueAt = 0
	})
}
