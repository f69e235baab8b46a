package replica

import (
	"math/bits"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/peerclock"
	"github.com/ledgerline/ledgerline/internal/replication/fastpath"
	"github.com/ledgerline/ledgerline/internal/replication/leadership"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

// A leader of three voters needs an answer from only one follower, which is its second. So a busy leader is thrifty with the third:
//
//   - It holds that one's entries back, and sends several in one message, at the next tick at the latest.
//   - It leaves that one out of most rounds.
//
// Both end as soon as the second is late, or is known to be unwell, and begin again only once it has caught up. Raft allows
// any message to be slow, so no promise depends on this. journal/speed/thrifty-replication.md has the measurements.

const (
	// Entries are held back while the leader makes so many in a tick.
	minEntriesToHold = 4
	// They go once there are so many, or so many bytes. That is well within the fast path's limit on a follower's lag.
	maxHeldEntries, maxHeldBytes = fastpath.MaxLag / 2, 16 << 10
	// Both followers are asked at once this often, to see which is the quicker. That keeps the third's clock fresh too.
	raceInterval = peerclock.Interval
	// The followers change places when the first choice has lost so many of the last 16 races.
	lossesToSwap = 14
	// An answer is late after twice the usual time, and this much more.
	lateMargin = 250 * time.Microsecond
	maxDoubt   = time.Second
)

// pair times two followers' answers to numbered questions, which are entries or rounds, and says which is the second.
type pair struct {
	// firstChoice is the second unless it keeps losing to the other.
	firstChoice, other api.ReplicaID
	// race is the question that both got at racedAt, or 0 once one has answered it.
	race    uint64
	racedAt time.Duration
	losses  uint16
	// usual is a moving average of the winners' times, which is what a leader without thrift would wait. It is 0 at first.
	usual time.Duration
	// awaited is a question that the second has yet to answer, or 0. It was asked at awaitedAt, and the latest at latestAt.
	awaited, latest     uint64
	awaitedAt, latestAt time.Duration
	// doubtedUntil follows a late answer by twice its time. So a second that stays slow is never relied on.
	doubtedUntil time.Duration
}

// seat forgets what is known of other followers.
func (p *pair) seat(firstChoice, other api.ReplicaID) {
	if p.firstChoice != firstChoice || p.other != other {
		*p = pair{firstChoice: firstChoice, other: other}
	}
}

func (p *pair) places() (second, third api.ReplicaID) {
	if bits.OnesCount16(p.losses) >= lossesToSwap {
		return p.other, p.firstChoice
	}
	return p.firstChoice, p.other
}

// lateAt returns when the awaited answer is late.
func (p *pair) lateAt() time.Duration { return p.awaitedAt + p.patience() }

func (p *pair) patience() time.Duration { return 2*p.usual + lateMargin }

func (p *pair) late(now time.Duration) bool { return p.awaited != 0 && now >= p.lateAt() }

// ask notes a question, and returns the follower that need not get it at once, or 0.
func (p *pair) ask(question uint64, now time.Duration) (third api.ReplicaID) {
	if p.latest, p.latestAt = question, now; p.awaited == 0 {
		p.awaited, p.awaitedAt = question, now
	}
	if now-p.racedAt >= raceInterval {
		p.race, p.racedAt = question, now
		return 0
	}
	if p.usual != 0 && !p.late(now) && now >= p.doubtedUntil {
		_, third = p.places()
	}
	return third
}

// answered takes a follower's answer to a question, which stands for all before it too.
func (p *pair) answered(by api.ReplicaID, question uint64, now time.Duration) {
	if p.race != 0 && question >= p.race {
		took := max(now-p.racedAt, 1)
		if p.usual == 0 {
			p.usual = took
		}
		// One stall must not teach the leader to wait long for the next.
		p.race, p.usual, p.losses = 0, p.usual+(min(took, 3*p.usual)-p.usual)/8, p.losses<<1
		if by != p.firstChoice {
			p.losses |= 1
		}
	}
	if second, _ := p.places(); by != second || question < p.awaited {
		return
	}
	if p.late(now) {
		p.doubtedUntil = now + min(2*(now-p.awaitedAt), maxDoubt)
	}
	if p.awaited, p.awaitedAt = p.latest, p.latestAt; question >= p.latest {
		p.awaited = 0
	}
}

// thrift is a term's part in that.
type thrift struct {
	entries, rounds pair
	// fit says that there are three voters, and that neither follower was known to be unwell at the last tick or since.
	fit bool
	// proposed counts the fast path's entries since the last tick, and busy is as of that tick.
	proposed int
	busy     bool
	// The log's last so many entries, of so many bytes, are held back from one follower.
	held, heldBytes int
	heldFrom        fastpath.Follower
	timerSet        bool
	// spared is the follower that has not been sent the last round, or nil.
	spared        *api.Member
	roundTimerSet bool
}

// tickThrift chooses the followers' places. For entries the first choice is the leader's successor, since only a
// replica with all of them can be elected. For rounds it is the next node, so that a lane's rounds share a packet.
func (t *term) tickThrift() {
	th, r := &t.thrift, t.r
	t.sendHeld()
	th.busy, th.proposed = th.proposed >= minEntriesToHold, 0
	if th.fit = len(r.voters()) == 3; !th.fit {
		return
	}
	followers := make([]*api.Member, 0, 3)
	for v := range leadership.Order(r.shard, t.View().Shard(r.shard).GetPreferredLeader(), r.voters()) {
		if peer := r.set.Peer(v.Node); v.Replica != r.id && !peer.Down && !peer.Suspect && !peer.Sick {
			followers = append(followers, v)
		}
	}
	if th.fit = len(followers) == 2; !th.fit {
		return
	}
	a, b := followers[0], followers[1]
	th.entries.seat(a.Replica, b.Replica)
	if a.Node-r.set.Self > b.Node-r.set.Self {
		a, b = b, a
	}
	th.rounds.seat(a.Replica, b.Replica)
}

// endThrift is told that a follower's node is down.
func (t *term) endThrift() {
	t.thrift.fit = false
	t.sendHeld()
	t.askSpared()
}

// sparedFollower returns the follower that need not get the round that has just begun, or 0.
func (t *term) sparedFollower() api.ReplicaID {
	if !t.thrift.fit {
		return 0
	}
	return t.thrift.rounds.ask(t.rounds.round, t.rounds.sentAt)
}

// watchRound asks the third once a barrier is late. The second may be slow, or unable to time the leases.
func (t *term) watchRound() {
	th, c := &t.thrift, &t.rounds
	if th.spared == nil || len(c.waiting) == 0 || c.waiting[0].round > c.round {
		return
	}
	if left := c.waiting[0].sentAt + th.rounds.patience() - t.Now(); left <= 0 {
		t.askSpared()
	} else if !th.roundTimerSet {
		th.roundTimerSet = true
		t.After(left, func() {
			th.roundTimerSet = false
			t.watchRound()
		})
	}
}

func (t *term) askSpared() {
	if third := t.thrift.spared; third != nil {
		t.thrift.spared = nil
		t.sendRound(third.Node, third.Replica)
	}
}

// sendLast sends the entry that the fast path has just logged, which has so many bytes.
func (t *term) sendLast(bytes int) {
	th, r := &t.thrift, t.r
	th.proposed++
	var third api.ReplicaID
	if th.fit && th.busy && len(r.raft.Followers()) == 2 {
		third = th.entries.ask(r.log.LastIndex(), r.set.flushedAt)
	}
	if th.held > 0 && third != 0 && third != th.heldFrom.ID {
		third = 0 // They have changed places.
	}
	for _, f := range r.raft.Followers() {
		if f.ID == third || th.held > 0 && f.ID == th.heldFrom.ID {
			shortcut.Took(shortcut.HeldEntry)
			th.held, th.heldBytes, th.heldFrom = th.held+1, th.heldBytes+bytes, f
		} else {
			t.sendEntries(f, 1)
		}
	}
	if third == 0 || th.held >= maxHeldEntries || th.heldBytes >= maxHeldBytes {
		t.sendHeld()
	}
	t.watchSecond()
}

// watchSecond sends the held entries once the second is late.
func (t *term) watchSecond() {
	switch th, now := &t.thrift, t.Now(); {
	case th.held == 0 || th.entries.awaited == 0:
	case th.entries.late(now):
		t.sendHeld()
	case !th.timerSet:
		th.timerSet = true
		t.After(th.entries.lateAt()-now, func() {
			th.timerSet = false
			t.watchSecond()
		})
	}
}

// sendHeld must be called before the library sends anything, for that takes all of the fast path's entries as sent.
func (t *term) sendHeld() {
	if th := &t.thrift; th.held > 0 {
		t.sendEntries(th.heldFrom, th.held)
		t.r.set.Counters.HeldEntries.Add(uint64(th.held - 1))
		th.held, th.heldBytes = 0, 0
	}
}
