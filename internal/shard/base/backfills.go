package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard/base/backfill"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// backfills is the leader's side of package backfill.
type backfills struct {
	*backfill.Backfiller
	leader *leader
	// rescanAt is when to look again at the unindexable records that a rebuild waits for.
	rescanAt time.Duration
}

func newBackfills(l *leader) *backfills {
	s := &backfills{leader: l}
	s.Backfiller = backfill.New(l.term, s, l.options.ChunkRows, l.options.ChunkMemory)
	return s
}

func (s *backfills) tick(now time.Duration) {
	for _, b := range s.leader.builds {
		if !b.scan.Done {
			s.Start(b.Build)
		}
	}
	s.rescanIfMended(now)
}

func (s *backfills) Table() *api.Table { return s.leader.table }

func (s *backfills) Position() *wire.Position { return s.leader.position() }

func (s *backfills) Backfilled(id api.BuildID) *backfill.Build {
	b := s.leader.build(id)
	if b == nil {
		return nil
	}
	shardOf := func(e schema.Entry, stored *wire.Stored) api.ShardID {
		return b.shardFor(e, b.widthOf(stored, valueOf(e)))
	}
	return &backfill.Build{Index: b.Index, Schema: b.schema, Scan: b.scan, ShardOf: shardOf, CountsMistyped: s.leader.mayUse(version.MistypedRecords)}
}

// MayScan asks the view too. If the build has gone, so may its shards,
// and a chunk for those would hold up the lane's other scans until its timeout.
func (s *backfills) MayScan(id api.BuildID) bool {
	l := s.leader
	b := l.build(id)
	return b != nil && b.State == api.Index_BUILDING && !b.scan.Done && !b.Paused &&
		!l.sealed && l.fullDisks.roomToBackfill(b) &&
		l.invalidator.revealed() >= b.scan.Start && // The new index must not show a change that is still hidden.
		topology.Build(l.term.View().Table(l.table.Id), b.Build).GetState() == api.Index_BUILDING
}

func (s *backfills) LastChunk() *wire.Chunk {
	l := s.leader
	return &wire.Chunk{Done: true, Lsn: l.state.Lsn, TimeUs: l.latestCaptured(), Ancestors: l.timelines.Ancestors}
}

func (s *backfills) LogScan(progress *wire.Scan, done func()) {
	s.leader.propose(&wire.BaseCommand{Scanned: progress}, func(any) { done() })
}

const rescanPause = time.Second

// rescanIfMended serves the rebuild of a unique index, which does not fail over the unindexable records that a restore
// may bring back. Once all that its scan has listed are mended, the scan begins again, since there may have been more.
func (s *backfills) rescanIfMended(now time.Duration) {
	l := s.leader
	if now < s.rescanAt {
		return
	}
	s.rescanAt = now + rescanPause
	for _, b := range l.builds {
		unmended := func(u *api.Unindexable) bool { return s.isUnindexable(b, u) }
		if listed := b.scan.Unindexable; topology.MustEnforce(b.Index) && b.scan.Done && len(listed) > 0 && !slices.ContainsFunc(listed, unmended) {
			l.propose(&wire.BaseCommand{Scanned: &wire.Scan{Build: b.Build}}, nil)
		}
	}
}

func (s *backfills) isUnindexable(b *build, listed *api.Unindexable) bool {
	l := s.leader
	key, err := schema.ExactKey(l.table, listed.Key)
	if err != nil {
		return true
	}
	doc := l.read(key).Record
	_, err = b.schema.Entries(doc, key)
	return err != nil && !s.Backfilled(b.Build).PassesOver(doc)
}
