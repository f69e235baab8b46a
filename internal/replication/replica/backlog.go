package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Raft bounds what is on its way to each follower, but a node that returns is behind in all its shards at once.
// Raft sends old entries only when a follower answers. So such answers take turns: a lane gives them to Raft only while less
// than maxBacklogBytes is on its way to that node. To Raft that is a slow network, so no rule of safety is concerned.
//
// New entries do not wait, since the clients' open requests bound them.
//
// Old entries are read back from the disk one by one, and the lane can serve no lookup meanwhile. A follower's window
// may hold thousands. So each turn reads only a parcel of them, and a busy lane then pauses before the next.
//
// A shard is off the fast path from its follower's first parcel to its last, and its writes cost more meanwhile. So a
// busy lane catches up only a few at a time.

const (
	// One follower's window may come on top of this.
	maxBacklogBytes = 4 << 20
	// Entries that are not acknowledged for so long may have been lost, and no longer count.
	backlogTimeout = 3 * time.Second
	// A parcel ends with the message that takes it to so many entries. Raft may read the latest so many at any time.
	parcelEntries = 128
	// After a full parcel a busy lane pauses for so many times as long as that took, within a bound. To send an entry
	// again costs far less than this share of what its write did, so the follower still gains on the leader.
	pausePerParcel, maxParcelPause = 7, 5 * time.Millisecond
	// It begins with no further follower while so many full parcels are on their way to the node.
	maxFullParcels = 4
)

// catchingUp is a lane's part in that.
type catchingUp struct {
	backlogs []*backlog
	// readable is how many more old entries Raft may read. It is 0 but in a follower's turn.
	readable int
}

// mayRead reports whether Raft is to be given the entries from an index on. If not, it sends them after a later answer.
// A replay of the fast path cannot be put off like that: it does not end until Raft has read all that it has committed.
func (r *replica) mayRead(index uint64) bool {
	return r.term == nil || index+parcelEntries > r.applied.Index || r.set.readable > 0 || r.raft.Replaying()
}

// backlog is the old entries that a lane has for one node.
type backlog struct {
	node api.NodeID
	// waiting has each follower once at most. Its answer is in the follower.
	waiting []waitingFollower
	// parcels are on their way, the oldest first, and bytes is their sum.
	parcels []parcel
	bytes   int
	paused  bool
}

type waitingFollower struct {
	term     *term
	follower *follower
}

// parcel is what one answer has had Raft send.
type parcel struct {
	to      *follower
	through uint64
	bytes   int
	sentAt  time.Duration
	full    bool
}

// sending is a follower's part in its node's backlog.
type sending struct {
	sentThrough uint64 // the end of the last message with entries
	sentBytes   int
	parcels     int
	answer      *wire.RaftMessage // waits for its turn
}

func (s *Set) backlogOf(node api.NodeID) *backlog {
	at := slices.IndexFunc(s.backlogs, func(b *backlog) bool { return b.node == node })
	if at < 0 {
		at, s.backlogs = len(s.backlogs), append(s.backlogs, &backlog{node: node})
	}
	return s.backlogs[at]
}

func (f *follower) noteSent(m *wire.RaftMessage) {
	for i, e := range m.Entries {
		f.sentThrough, f.sentBytes = m.Index+1+uint64(i), f.sentBytes+len(e.Data)
	}
}

// noteAnswer ends the parcels that a follower has taken, or all of them if it has refused one.
func (t *term) noteAnswer(from api.NodeID, ack *wire.RaftMessage) {
	if f := t.follower(ack.From); f.parcels > 0 && ack.Term == t.number {
		t.r.set.backlogOf(from).end(func(p parcel) bool { return p.to == f && (ack.Reject || ack.Index >= p.through) })
	}
}

func (b *backlog) end(ended func(parcel) bool) {
	b.parcels = slices.DeleteFunc(b.parcels, func(p parcel) bool {
		if !ended(p) {
			return false
		}
		b.bytes -= p.bytes
		p.to.parcels--
		return true
	})
}

// awaitTurn keeps a follower's answer, and reports true, if Raft may reply to it with old entries. Only the latest is kept.
func (t *term) awaitTurn(from api.NodeID, answer *wire.RaftMessage) bool {
	f, last := t.follower(answer.From), t.r.log.LastIndex()
	heartbeat := raftpb.MessageType(answer.Type) == raftpb.MsgHeartbeatResp
	behind := answer.Reject || f.sentThrough < last
	if heartbeat {
		behind = f.Match < last
	}
	if !behind || answer.Term != t.number {
		return false
	}
	if f.answer == nil {
		b := t.r.set.backlogOf(from)
		b.waiting = append(b.waiting, waitingFollower{t, f})
	}
	if f.answer == nil || !heartbeat {
		f.answer = answer.CloneVT() // It must not keep its frame alive.
	}
	return true
}

// sendBacklogs gives Raft the answers whose turn has come.
func (s *Set) sendBacklogs() {
	for _, b := range s.backlogs {
		for at := b.next(s.busy); at >= 0; at = b.next(s.busy) {
			t, f := b.waiting[at].term, b.waiting[at].follower
			copy(b.waiting[1:], b.waiting[:at])
			b.waiting[0], b.waiting = waitingFollower{}, b.waiting[1:]
			answer, before := f.answer, f.sentBytes
			if f.answer = nil; answer == nil || !t.current() {
				continue
			}
			full := b.giveTurn(t.r, answer)
			if bytes := f.sentBytes - before; bytes > 0 {
				b.parcels = append(b.parcels, parcel{f, f.sentThrough, bytes, s.Lane.Now(), full})
				b.bytes += bytes
				f.parcels++
			}
			s.Lane.Yield()
		}
	}
}

// next returns the place of the waiting follower whose turn has come, or -1.
func (b *backlog) next(busy bool) int {
	if len(b.waiting) == 0 || b.bytes >= maxBacklogBytes || b.paused {
		return -1
	}
	if !busy {
		return 0
	}
	if at := slices.IndexFunc(b.waiting, waitingFollower.hasBegun); at >= 0 {
		return at
	}
	full := 0
	for _, p := range b.parcels {
		if p.full {
			full++
		}
	}
	if full >= maxFullParcels {
		return -1
	}
	return 0
}

// hasBegun reports whether a follower has taken entries, and waits for more.
func (w waitingFollower) hasBegun() bool {
	answer := w.follower.answer
	return raftpb.MessageType(answer.GetType()) == raftpb.MsgAppResp && !answer.Reject
}

// giveTurn gives Raft a follower's answer, and lets it reply with a parcel of old entries.
func (b *backlog) giveTurn(r *replica, answer *wire.RaftMessage) (full bool) {
	s, began := r.set, r.set.Lane.Now()
	s.readable = parcelEntries
	r.stepAnswer(answer)
	full = s.readable == 0
	s.readable = 0
	r.flush()
	if full && s.busy {
		b.paused = true
		s.Lane.After(min(pausePerParcel*(s.Lane.Now()-began), maxParcelPause), func() { b.paused = false })
	}
	return full
}

func (s *Set) tickBacklogs() {
	now := s.Lane.Now()
	s.backlogs = slices.DeleteFunc(s.backlogs, func(b *backlog) bool {
		down := s.Peer(b.node).Down
		b.end(func(p parcel) bool { return down || now-p.sentAt > backlogTimeout })
		b.waiting = slices.DeleteFunc(b.waiting, func(w waitingFollower) bool { return w.follower.answer == nil || !w.term.current() })
		return len(b.parcels) == 0 && len(b.waiting) == 0
	})
}
