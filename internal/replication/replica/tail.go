package replica

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// A snapshot is of no use without the entries that follow it, and the node's log
// may drop those before a large one has arrived. So from the snapshot on, the leader
// keeps a tail: a copy of this one shard's entries, in a space of its own, until the
// follower has caught up. Raft sees it as the start of the log.
//
// Each byte of the snapshot that the follower takes earns it room in the tail. So the
// tail is bounded by the shard's size, and only a follower that is far slower than the
// writes runs out of room. That one could not have kept up afterwards either.
//
// Nothing durable names a tail's space. A crash leaves an orphan, which the next start deletes.

const (
	tailBytesPerByteSent = 2
	// Each range delete costs the engine's readers a little.
	tailTrimInterval = time.Second
)

// tail holds the entries after base, up to the last one applied, and base's term.
//
//	index (8) → the bytes ever added, with this entry (8) | term (8) | type (1) | data
type tail struct {
	to         uint64
	spaceID    uint64
	space      kv.Space
	base       uint64
	start, end uint64 // in the bytes ever added
	room       uint64
	trimmedAt  time.Duration
	value      []byte
}

const tailHeaderBytes = 17

func tailKey(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

func (tl *tail) add(e *raftpb.Entry) {
	tl.end += uint64(len(e.Data))
	tl.value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(tl.value[:0], tl.end), e.GetTerm())
	tl.value = append(append(tl.value, byte(e.GetType())), e.Data...)
	if tl.space.Set(tailKey(e.GetIndex()), tl.value); tl.space.Pending() >= saveBytes {
		tl.space.Commit()
	}
}

func (tl *tail) term(index uint64) uint64 {
	return binary.BigEndian.Uint64(tl.space.Get(tailKey(index))[8:])
}

// entries returns those in [lo, hi), as many as fit in about maxSize bytes but at least one.
func (tl *tail) entries(lo, hi, maxSize uint64) (entries []*raftpb.Entry) {
	var size uint64
	tl.space.Scan(tailKey(lo), tailKey(hi), false, func(key, value []byte) bool {
		e := &raftpb.Entry{Index: new(binary.BigEndian.Uint64(key)), Term: new(binary.BigEndian.Uint64(value[8:])), Type: raftpb.EntryType(value[16]).Enum()}
		if len(value) > tailHeaderBytes {
			e.Data = bytes.Clone(value[tailHeaderBytes:])
		}
		entries, size = append(entries, e), size+uint64(len(value))
		return size < maxSize
	})
	return entries
}

func (tl *tail) trim(base uint64) {
	tl.space.DeleteRange(tailKey(tl.base), tailKey(base))
	tl.base, tl.start = base, binary.BigEndian.Uint64(tl.space.Get(tailKey(base)))
}

func (tl *tail) fits() bool { return tl != nil && tl.end-tl.start <= tl.room }

// beginTail starts a follower's tail at the last entry applied.
func (t *term) beginTail(to uint64) *tail {
	t.endTail(t.tailFor(to))
	set, applied := t.r.set, t.r.applied
	tl := &tail{to: to, spaceID: set.newSpace(), base: applied.Index, trimmedAt: t.Now()}
	tl.space = set.Engine.Space(tl.spaceID)
	tl.add(&raftpb.Entry{Index: &applied.Index, Term: &applied.Term})
	t.tails = append(t.tails, tl)
	return tl
}

func (t *term) endTail(tl *tail) {
	if at := slices.Index(t.tails, tl); at >= 0 {
		t.tails = slices.Delete(t.tails, at, at+1)
		tl.space.Close()
		t.r.set.dropAfterSync(tl.spaceID)
	}
}

func (t *term) tailFor(to uint64) *tail {
	if at := slices.IndexFunc(t.tails, func(tl *tail) bool { return tl.to == to }); at >= 0 {
		return t.tails[at]
	}
	return nil
}

// tickTails follows the followers that have their snapshots.
func (t *term) tickTails(now time.Duration) {
	for _, tl := range slices.Clone(t.tails) {
		tr, match := t.transferTo(tl.to), min(t.follower(tl.to).Match, t.r.applied.Index)
		if tr == nil && match > tl.base && now-tl.trimmedAt >= tailTrimInterval {
			tl.trim(match)
			tl.trimmedAt = now
		}
		switch {
		case !tl.fits() && tl.base+1 < t.r.log.FirstIndex():
			t.r.logger.Warn("a replica is being copied more slowly than its shard is written; starting again", "node", t.r.nodeOf(tl.to))
			if t.endTail(tl); tr != nil {
				t.finishTransfer(tr, raft.SnapshotFailure)
			}
		case tr != nil:
			tl.trimmedAt = now
		case t.caughtUp(tl.to) && match+1 >= t.r.log.FirstIndex(), now-tl.trimmedAt > chunkTimeout:
			t.endTail(tl)
		}
	}
}

// longestTail returns the tail that reaches furthest back, or nil if none reaches further than the log.
func (r *replica) longestTail() (longest *tail) {
	if r.term == nil {
		return nil
	}
	base := r.log.FirstIndex() - 1
	for _, tl := range r.term.tails {
		if tl.base < base {
			longest, base = tl, tl.base
		}
	}
	return longest
}
