package snapshot

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// A snapshot is of no use without the entries that follow it, and the node's log may drop those
// before a large one has arrived. So from the snapshot on, the leader copies this one shard's
// entries into a catch-up log, until the follower has caught up. Raft sees it as the start of the log.
//
// Each byte of the snapshot that the follower takes earns it room in that log. So the log is
// bounded by the shard's size, and only a follower that is slower than the writes runs out of
// room. Its copy then starts again, and that time the writes wait for it (pace.go).
//
// Nothing durable names a catch-up log's space. A crash leaves an orphan, which the next start deletes.

const (
	// The room that a byte earns. With the less, a log and its shard together stay under twice the shard's size.
	// A shard that takes no writes from clients cannot slow them, and so needs the more.
	roomIfPaceable, roomOtherwise = 0.75, 2
	// Each range delete costs the engine's readers a little.
	trimInterval = time.Second
	commitBytes  = 24 << 10
	keyBytes     = 8
	headerBytes  = 17
)

// CatchUpLog holds the entries after its base, up to the last one applied, and the base's term.
//
//	index (8) → the bytes ever added, with this entry (8) | term (8) | type (1) | data
type CatchUpLog struct {
	to         api.ReplicaID
	spaceID    uint64
	space      kv.Space
	base       uint64
	start, end uint64 // in the bytes ever added
	room       uint64
	beganAt    time.Duration
	trimmedAt  time.Duration
	value      []byte
	// pace is nil unless writes are refused while the log is out of room.
	pace *pace
}

func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

// Base returns the index before the first entry.
func (l *CatchUpLog) Base() uint64 { return l.base }

// Term returns that of the base, or of a later entry.
func (l *CatchUpLog) Term(index uint64) uint64 {
	return binary.BigEndian.Uint64(l.space.Get(entryKey(index))[8:])
}

// Entries returns those in [lo, hi), as many as fit in about maxSize bytes but at least one.
func (l *CatchUpLog) Entries(lo, hi, maxSize uint64) (entries []*raftpb.Entry) {
	var size uint64
	l.space.Scan(entryKey(lo), entryKey(hi), false, func(key, value []byte) bool {
		e := &raftpb.Entry{Index: new(binary.BigEndian.Uint64(key)), Term: new(binary.BigEndian.Uint64(value[8:])), Type: raftpb.EntryType(value[16]).Enum()}
		if len(value) > headerBytes {
			e.Data = bytes.Clone(value[headerBytes:])
		}
		entries = append(entries, e)
		size += uint64(len(value))
		return size < maxSize
	})
	return entries
}

func (l *CatchUpLog) add(e *raftpb.Entry) {
	l.end += keyBytes + headerBytes + uint64(len(e.Data))
	l.value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(l.value[:0], l.end), e.GetTerm())
	l.value = append(append(l.value, byte(e.GetType())), e.Data...)
	l.space.Set(entryKey(e.GetIndex()), l.value)
	if l.space.Pending() >= commitBytes {
		l.space.Commit()
	}
}

func (l *CatchUpLog) trim(base uint64, now time.Duration) {
	l.space.DeleteRange(entryKey(l.base), entryKey(base))
	start := binary.BigEndian.Uint64(l.space.Get(entryKey(base)))
	if l.pace != nil {
		// Writes get half of what has been freed, so that the follower gains on them.
		half := (start - l.start) / 2
		l.room -= min(l.room, half)
		l.pace.pay(half, now)
	}
	l.base, l.start, l.trimmedAt = base, start, now
}

// earn gives a log room for some bytes of the snapshot that its follower has taken.
func (s *Sender) earn(log *CatchUpLog, taken int) {
	room := uint64(roomOtherwise * taken)
	if s.paceable {
		room = uint64(roomIfPaceable * float64(taken))
	}
	if log.room += room; log.pace != nil {
		log.pace.pay(room, s.site.Lane.Now())
	}
}

func (l *CatchUpLog) fits() bool { return l.end-l.start <= l.room }

// Keeps reports whether a follower's entries are safe if the node's log drops them.
func (s *Sender) Keeps(follower api.ReplicaID) bool {
	log := s.logFor(follower)
	return log != nil && (log.fits() || log.pace != nil)
}

// LongestLog returns the catch-up log that reaches furthest back, or nil if none reaches further than the node's log.
func (s *Sender) LongestLog() (longest *CatchUpLog) {
	base := s.leader.FirstIndex() - 1
	for _, log := range s.logs {
		if log.base < base {
			longest, base = log, log.base
		}
	}
	return longest
}

func (s *Sender) beginLog(to api.ReplicaID, index uint64, term api.Term) *CatchUpLog {
	s.endLog(s.logFor(to))
	now := s.site.Lane.Now()
	log := &CatchUpLog{to: to, spaceID: s.site.NewSpace(), base: index, beganAt: now, trimmedAt: now, pace: s.beginPace(to, now)}
	log.space = s.site.Engine.Space(log.spaceID)
	log.add(&raftpb.Entry{Index: &index, Term: new(uint64(term))})
	s.logs = append(s.logs, log)
	return log
}

func (s *Sender) endLog(log *CatchUpLog) {
	if at := slices.Index(s.logs, log); at >= 0 {
		s.logs = slices.Delete(s.logs, at, at+1)
		log.endPace(s.site.Lane.Now())
		log.space.Close()
		s.site.DropSpace(log.spaceID)
	}
}

func (s *Sender) logFor(follower api.ReplicaID) *CatchUpLog {
	if at := slices.IndexFunc(s.logs, func(log *CatchUpLog) bool { return log.to == follower }); at >= 0 {
		return s.logs[at]
	}
	return nil
}

// tickLog trims a log behind its follower, and ends it once that has caught up, stalls, or runs out of room.
func (s *Sender) tickLog(log *CatchUpLog, now time.Duration) {
	tr, match, first := s.transferTo(log.to), s.leader.Match(log.to), s.leader.FirstIndex()
	if tr == nil && match > log.base && (now-log.trimmedAt >= trimInterval || log.holdsWrites()) {
		log.trim(match, now)
	}
	if log.holdsWrites() && (now > log.pace.paidUntil || !s.leader.Alive(log.to)) {
		log.endPace(now)
	}
	switch {
	case !s.Keeps(log.to) && log.base+1 < first:
		s.noteTooSlow(log, now)
		s.leader.SnapshotTooSlow(log.to)
		s.endLog(log)
		if tr != nil {
			s.fail(tr)
		}
	case tr != nil:
		log.trimmedAt = now
	case s.leader.CaughtUp(log.to) && match+1 >= first, now-log.trimmedAt > chunkTimeout:
		s.endLog(log)
	}
}
