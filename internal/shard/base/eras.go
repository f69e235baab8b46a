package base

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Clients hold the LSNs of changes that a restore may lose, as versions and in tokens. Nobody can tell a power cut from
// a restore. So once two replicas have rebooted together, or one is given up, the shard begins an era before it takes a write.
//
//   - Its LSNs jump, so that no write gets the version of a lost one. The lost history may have jumped
//     too, from the same place, so part of the jump is random.
//   - The era has a random id, which tokens name. Within an era the history does not fork, so one position
//     stands for all the earlier ones of its era. A token whose LSN is in another era than it names is of a lost write.
//
// A table that follows another of its name begins with an era too. So does any once the catalog has had one, which may have lost such a table.
//
// No era begins behind a seal, which fixes the last LSN, nor in a child that has no LSN yet. One that falls due there
// is noted as due. The child inherits that, and its first leader begins the era before it takes a write.
//
// Unlike a timeline, an era does not begin with each leader. So all are kept, and a session's token does not grow with elections.
// The shard tells by the crash vector, as a unique index does (index/unique/witness.go).

const (
	// skippedLSNs is more than a shard can have lost in one era.
	skippedLSNs = 1 << 32
	// The random part of the nth jump is below randomLSNs / n, so a stale version matches with a chance of at most n / randomLSNs.
	// That leaves room for 200,000 eras below 2^53, up to which any reader of JSON keeps a version exact.
	randomLSNs = 1 << 49
	// termLSNs is more than a leader can have proposed and not yet committed.
	termLSNs = 1 << 14
)

// resumeIfRebooted logs the crash vector if that has changed. A leader does so before any other command, and
// steps down if two replicas reboot together, so no write comes between a loss and its era.
func (l *leader) resumeIfRebooted() {
	vector := l.term.CrashVector()
	rebooted := len(vector) > 0 && !slices.EqualFunc(vector, l.state.LoggedVector, (*wire.Incarnation).EqualVT)
	due := l.state.EraDue && !l.sealed
	if l.resuming || !rebooted && !due {
		return
	}
	l.resuming = true
	v := &wire.Resumption{Vector: vector}
	if due || l.term.MayHaveForgotten(l.state.LoggedVector) {
		v = l.drawEra()
		v.Vector = vector
	}
	l.beginningEra = v.Era != 0
	l.propose(&wire.BaseCommand{Resumption: v}, func(any) {
		l.resuming, l.beginningEra = false, false
		l.parent.releasePulls()
	})
	if v.Era != 0 {
		l.beginReconciling()
	}
}

func (l *leader) drawEra() *wire.Resumption {
	random := l.term.Rand()
	return &wire.Resumption{Era: random.Uint64() | 1, Timeline: l.timeline, Skipped: api.LSN(skippedLSNs + random.Uint64N(jumpRange(l.eraCount())))}
}

// eraCount counts the jumps that have led to this shard's LSNs, so that those go on shrinking after a split.
func (m *machine) eraCount() int {
	count := int(m.state.EarlierEras) + len(m.timelines.Eras)
	if len(m.timelines.Ancestors) > 0 {
		count-- // The era of a child's birth has no jump.
	}
	return count
}

// birthEra returns a child's first era, which is named after where its parents ended. If a restore undoes the cutover,
// the same child is filled again, and may then start beyond the LSNs of its own lost writes. Their tokens must not pass.
func birthEra(first *wire.Position) *wire.ShardEra {
	return &wire.ShardEra{Id: first.Timeline, After: first.Lsn}
}

func jumpRange(earlierEras int) uint64 { return randomLSNs / uint64(earlierEras+1) }

// firstEra returns what goes with a table's first definition, or nil if no client can have a version from another table of its name.
func (l *leader) firstEra(table *api.Table) *wire.Resumption {
	if l.table != nil || len(table.TakenIds) == 0 && table.Origin == nil && l.term.View().History().CatalogEra() == 0 {
		return nil
	}
	return l.drawEra()
}

func (m *machine) resume(v *wire.Resumption) {
	m.state.LoggedVector = v.Vector
	switch {
	case v.Era == 0:
	case m.sealed:
		m.state.EraDue = true
	default:
		m.state.EraDue = false
		m.state.Unreconciled = true
		m.beginEra(v.Era, v.Timeline, v.Skipped)
	}
}

// beginEraOfGiveUp needs no command. Every replica must give the era the same id, so that is a hash of where it begins.
func (m *machine) beginEraOfGiveUp() {
	if m.sealed {
		m.state.EraDue = true
		return
	}
	origin := binary.BigEndian.AppendUint64(nil, m.timelineOf(m.state.Lsn))
	origin = binary.BigEndian.AppendUint64(origin, uint64(m.state.Lsn))
	id := xxhash.Sum64(origin) | 1
	m.beginEra(id, id, skippedLSNs)
}

// beginEra puts the LSNs that it passes over into a timeline, which ends the one that may have lost changes.
func (m *machine) beginEra(id, timeline uint64, skipped api.LSN) {
	m.enterTimeline(timeline)
	m.timelines.Eras = append(m.timelines.Eras, &wire.ShardEra{Id: id, After: m.state.Lsn})
	m.set([]byte{timelinesPrefix}, &m.timelines)
	m.state.Lsn += skipped
	m.state.Lapses = nil // The lost history may have ended them, and granted leases since.
}

// skipForTerm goes before a commit. A backup may end in commits that the next leader abandoned, and a restore then
// makes them good, ahead of the new era. So each term has LSNs of its own, beyond those that an earlier one may have proposed.
func (m *machine) skipForTerm(term api.Term) {
	m.state.Lsn += termLSNs * api.LSN(term-m.state.WrittenIn)
	m.state.WrittenIn = term
}

// nameEras has a feed list the eras that begin within it.
func (m *machine) nameEras(feed *wire.Feed) {
	eras := m.timelines.Eras
	for len(eras) > 0 && eras[len(eras)-1].After >= feed.Through {
		eras = eras[:len(eras)-1]
	}
	first := len(eras)
	for first > 0 && eras[first-1].After >= feed.After {
		first--
	}
	feed.Eras = slices.Clip(eras[first:])
}
