package ingest

import (
	"cmp"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A source's leader answers a fetch with its last LSN, after a barrier. Once everything up to that
// LSN is visible here, the entries hold all that the source had committed when the fetch was sent.
// Lag counts from that time. So does a lease, in which the source promises to remove no entry
// without first placing a leave mark on it.

// fetchTime is when such a fetch was sent, and whether its answer granted a lease.
type fetchTime struct {
	sent  freshness.Instant
	lease bool
	// catalog is what this node had of the catalog then.
	catalog catalogVersion
}

// proven is what the fetches of one source have proved, or those of all.
type proven struct {
	current      freshness.Instant // every change committed before this is visible
	granted      freshness.Instant // when the lease began
	grantedAfter catalogVersion    // of the last lease that the source has granted itself
}

var nothingProven = proven{current: freshness.Never, granted: freshness.Never}

// leased goes by the fastest clock, of this node's and of those that its last barrier has heard.
func (in *Ingester) leased(p *proven, now freshness.Instant) bool {
	return p.granted.Age(now) < freshness.Lag(wire.SourceLeaseTime) && in.term.Elapsed(p.granted.Peers, now.Monotonic) < wire.SourceLeaseTime
}

// limitTo leaves what holds for another source too.
func (p *proven) limitTo(other *proven) {
	p.current, p.granted = freshness.Earliest(p.current, other.current), freshness.Earliest(p.granted, other.granted)
	p.grantedAfter = p.grantedAfter.earliest(other.grantedAfter)
}

// prove must be called as the answer to a fetch becomes visible, and no sooner.
func (in *Ingester) prove(s *source, fetched *fetchTime) {
	invariant.Check(!fetched.lease || in.usesLeases(), "only an index whose rows are marked is granted a lease")
	if !s.proven.current.Happened() {
		in.firstAnswerAt = in.term.Now()
	}
	if fetched.sent.Monotonic > s.proven.current.Monotonic {
		s.proven.current = fetched.sent
	}
	if fetched.lease && fetched.sent.Monotonic > s.proven.granted.Monotonic {
		s.proven.granted = fetched.sent
	}
	if fetched.lease {
		s.proven.grantedAfter = fetched.catalog
	}
	in.overallOutdated = true
}

// FirstAnswerAt returns when a source last gave its first answer of this term.
func (in *Ingester) FirstAnswerAt() time.Duration { return in.firstAnswerAt }

// FirstUnheard returns the first source that has proved nothing in this term, or 0.
func (in *Ingester) FirstUnheard() api.ShardID {
	for s := range in.active() {
		if !s.proven.current.Happened() {
			return s.shard
		}
	}
	return 0
}

// provenForAll returns what holds for every source.
func (in *Ingester) provenForAll() *proven {
	if in.overallOutdated {
		in.overallOutdated = false
		in.overall = *in.sources[0].proof()
		for s := range in.active() {
			in.overall.limitTo(&s.proven)
		}
		for _, sp := range in.spans {
			if sp.quiet > 0 {
				in.overall.limitTo(&sp.proven)
			}
		}
	}
	return &in.overall
}

// Lag returns how far behind the visible entries may be. The source that has gone longest without a proof decides.
func (in *Ingester) Lag() freshness.Lag { return in.provenForAll().current.Age(freshness.Now(in.term)) }

func (in *Ingester) usesLeases() bool { return !in.state.Index.Definition.CheckOnRead }

// Warm reports whether the lag is healthy, and no row would be checked for want of a lease.
func (in *Ingester) Warm() bool {
	return in.Lag() < freshness.Lag(HealthyLag) && !in.LacksLeases()
}

// LacksLeases reports whether some source's lease is wanted and does not hold.
func (in *Ingester) LacksLeases() bool { return in.usesLeases() && !in.leasesNow().all }

// wantsLease is false while a source's changes are not getting in, for its marks would only pile up.
// It is also false while this shard's log stands still. The leader has then likely lost its majority,
// so it could acknowledge no mark, and each new lease would hold writes up again.
func (in *Ingester) wantsLease(s *source, now time.Duration) bool {
	lastProgress := min(max(s.proven.current.Monotonic, in.startedAt), in.queue.movedAt)
	return in.usesLeases() && now-lastProgress < wire.SourceLeaseTime
}

// leases is what one scan knows of them. It saves reading the clocks for each row, and usually finding each row's source.
type leases struct {
	now freshness.Instant
	all bool // every source's lease holds
}

func (in *Ingester) leasesNow() leases {
	now := freshness.Now(in.term)
	return leases{now: now, all: in.leased(in.provenForAll(), now)}
}

// Trusts is for a single entry, which was read just now.
func (in *Ingester) Trusts(e state.Entry) bool { return in.trusts(e, in.leasesNow()) }

// trusts reports whether an entry is known to match its record: it is unmarked, and its source's lease holds.
func (in *Ingester) trusts(e state.Entry, l leases) bool {
	in.traffic.rows++
	if in.marks.In(e.RecordKey()) != nil {
		return false
	}
	return l.all || in.leased(in.sources[in.state.SourceOf(e.RecordKey())].proof(), l.now)
}

// NoteBasis adds to a Basis the lag and the leases of a reading that is about to be taken.
func (in *Ingester) NoteBasis(b *shard.Basis) {
	l, overall := in.leasesNow(), in.provenForAll()
	b.ReadAt, b.Current = cmp.Or(b.ReadAt, l.now.Monotonic), peerclock.Earliest(b.Current, overall.current.Peers)
	if l.all {
		b.Granted = peerclock.Earliest(b.Granted, overall.granted.Peers)
		return
	}
	if !in.usesLeases() {
		return
	}
	note := func(p *proven) {
		if earliest := peerclock.Earliest(b.Granted, p.granted.Peers); earliest != b.Granted && in.leased(p, l.now) {
			b.Granted = earliest
		}
	}
	for s := range in.active() {
		note(&s.proven)
	}
	for _, sp := range in.spans {
		if sp.quiet > 0 {
			note(&sp.proven)
		}
	}
}

// WasLeased reports whether the leases of a Basis held when it was first read. A barrier must have passed since.
// A later reading needs no more: a row that has left since then still matched during its query.
func (in *Ingester) WasLeased(b shard.Basis) bool {
	return in.term.Elapsed(b.Granted, b.ReadAt) < wire.SourceLeaseTime
}

// LagOf returns the lag that other nodes' clocks give a Basis. A barrier must have passed since its query arrived.
func (in *Ingester) LagOf(b shard.Basis) freshness.Lag {
	return freshness.Lag(in.term.Elapsed(b.Current, b.ReadAt))
}
