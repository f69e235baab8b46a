package ingest

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A page fails if any of its rows is at a source that has neither a lease nor a leader. So a leader whose source has fallen
// silent asks the catalog to extend the lease. The source goes on marking until it has had the catalog log the end of its
// leases (base/extension.go), so whatever it has removed since its last grant is marked here. An extension proves
// nothing about new entries, so the lag grows. The next leader has no marks, and nothing to extend.

const (
	// A lease is extended once it has missed a refresh, and in time for a second try.
	extendAfter   = 2 * refreshInterval
	extendEvery   = refreshInterval / 2
	extendTimeout = time.Second
	// sourceStalledAfter outlasts an election, and the late refreshes of a busy node, which had better hand over.
	sourceStalledAfter = 3 * time.Second
	// A login that has waited so long for a new lease has its source's extended at the next tick. A live source has mostly answered it by then.
	loginPatience = 10 * time.Millisecond
)

// catalogVersion places a grant in the catalog's history. An end that is logged after the grant has a later version.
// The zero value is of no grant that could be extended.
type catalogVersion struct{ era, version uint64 }

func (in *Ingester) catalogVersion() catalogVersion {
	view := in.term.View()
	if !view.Table(in.state.Table.Id).GetExtendsLeases() {
		return catalogVersion{}
	}
	return catalogVersion{view.History().CatalogEra(), view.Version}
}

// earliest returns what holds for two grants.
func (v catalogVersion) earliest(other catalogVersion) catalogVersion {
	if v.era != other.era {
		return catalogVersion{}
	}
	return catalogVersion{v.era, min(v.version, other.version)}
}

// extension is a lease that the catalog is asked to extend. That of a span stands for all its sources.
type extension struct {
	proven       *proven
	grantedAfter catalogVersion
	sources      []api.ShardID
	// span is nil for the lease of one source.
	span *span
}

type extending struct {
	asking bool
	askAt  time.Duration
	// stalledUntil is when the last extension ends of a source that has been silent for sourceStalledAfter.
	stalledUntil time.Duration
	// waits is bounded by the open requests.
	waits []leaseWait
}

type leaseWait struct {
	req    *shard.Request
	record []byte
	since  time.Duration
	done   func()
}

// AwaitNewLease calls done once a record's source has a lease that was asked for after this call. That lease held at some
// time during the request, whichever clocks have stopped. It may never come.
func (in *Ingester) AwaitNewLease(req *shard.Request, record []byte, done func()) {
	in.extending.waits = append(in.extending.waits, leaseWait{req, record, in.term.Now(), done})
}

// proofFor finds the source each time, since a cutover may have replaced it.
func (in *Ingester) proofFor(w leaseWait) *proven {
	return in.sources[in.state.SourceOf(w.record)].proof()
}

func (in *Ingester) endLeaseWaits() {
	waits := in.extending.waits
	in.extending.waits = nil
	for _, w := range waits {
		switch {
		case w.req.Answered():
		case in.proofFor(w).granted.Monotonic > w.since:
			w.done()
		default:
			in.extending.waits = append(in.extending.waits, w)
		}
	}
}

// awaitedLeases returns those that logins have lost patience with.
func (in *Ingester) awaitedLeases(now time.Duration) map[*proven]bool {
	awaited := map[*proven]bool{}
	for _, w := range in.extending.waits {
		if now-w.since >= loginPatience {
			awaited[in.proofFor(w)] = true
		}
	}
	return awaited
}

// BesideStalledSource reports whether pages depend on extensions, which the next leader would not get.
func (in *Ingester) BesideStalledSource() bool { return in.term.Now() < in.extending.stalledUntil }

func (in *Ingester) tickExtensions(now time.Duration) {
	x := &in.extending
	in.endLeaseWaits()
	// A shard that has just woken first gives its sources time to answer.
	if x.asking || now < x.askAt && len(x.waits) == 0 || !in.usesLeases() || now-in.startedAt < refreshInterval {
		return
	}
	x.askAt = now + extendEvery
	if len(in.dueExtensions(now)) > 0 {
		x.asking = true
		in.term.AwaitClocks(in.extendLeases)
	}
}

func (in *Ingester) dueExtensions(now time.Duration) (due []extension) {
	era, awaited := in.term.View().History().CatalogEra(), in.awaitedLeases(now)
	isDue := func(p *proven) bool {
		return p.grantedAfter.version != 0 && p.grantedAfter.era == era && (now-p.granted.Monotonic >= extendAfter || awaited[p])
	}
	for s := range in.active() {
		if isDue(&s.proven) {
			due = append(due, extension{&s.proven, s.proven.grantedAfter, []api.ShardID{s.shard}, nil})
		}
	}
	for _, sp := range in.spans {
		if sp.quiet > 0 && isDue(&sp.proven) {
			due = append(due, extension{&sp.proven, sp.proven.grantedAfter, sp.shards, sp})
		}
	}
	return due
}

func (in *Ingester) extendLeases() {
	sent := freshness.Start(in.term)
	due, ask := in.dueExtensions(sent.Monotonic), &wire.ExtendLeases{Era: in.term.View().History().CatalogEra()}
	for _, e := range due {
		ask.Sources = append(ask.Sources, e.sources...)
		ask.GrantedAfter = append(ask.GrantedAfter, slices.Repeat([]uint64{e.grantedAfter.version}, len(e.sources))...)
	}
	call := &wire.Request{Op: &wire.Request_Catalog{Catalog: &wire.CatalogRequest{Op: &wire.CatalogRequest_ExtendLeases{ExtendLeases: ask}}}}
	in.term.Call(api.CatalogShard, call, extendTimeout, func(reply *wire.Reply) {
		if in.extending.asking = false; reply.GetCatalog() == nil {
			return
		}
		unextended := slices.Sorted(slices.Values(reply.GetCatalog().Unextended))
		isUnextended := func(id api.ShardID) bool { _, found := slices.BinarySearch(unextended, id); return found }
		for _, e := range due {
			if e.span != nil && e.proven.grantedAfter == e.grantedAfter {
				e.span.leaveOut(isUnextended)
			}
			switch p := e.proven; {
			case p.grantedAfter != e.grantedAfter: // The source has spoken meanwhile.
			case e.span == nil && isUnextended(e.sources[0]):
				p.grantedAfter = catalogVersion{}
			case sent.Monotonic > p.granted.Monotonic:
				shortcut.Took(shortcut.ExtendedLease)
				p.granted, in.overallOutdated = sent, true
				if sent.Monotonic-p.current.Monotonic >= sourceStalledAfter {
					in.extending.stalledUntil = sent.Monotonic + wire.SourceLeaseTime
				}
			}
		}
		in.endLeaseWaits()
	})
}

// leaveOut keeps some sources out of the extension of a span's lease. They keep that lease as it is, and the others go on sharing it.
func (sp *span) leaveOut(refused func(api.ShardID) bool) {
	for i, quiet := range sp.isQuiet {
		if s := sp.sources[i]; quiet && refused(s.shard) {
			s.stir()
			s.proven.grantedAfter = catalogVersion{}
		}
	}
}
