package snapshot

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const follower = 2

// pair is a sender and a receiver, whose messages the test delivers.
type pair struct {
	t        *testing.T
	rng      *rand.Rand
	now      time.Duration
	loop     *sched.Loop
	state    kv.Space
	sender   *Sender
	receiver *Receiver
	// sent holds a delivery of each message so far.
	sent      []func()
	installed int
}

func newPair(t *testing.T, seed uint64) *pair {
	p := &pair{t: t, rng: rand.New(rand.NewPCG(seed, 0))}
	p.loop = sched.NewLoop(p)
	site := p.newSite()
	p.sender, p.receiver, p.state = NewSender(site, p, true), NewReceiver(p.newSite(), func(uint64) {}), site.Engine.Space(1)
	p.state.Set(site.PositionKey, []byte("position"))
	for i := range 12 {
		p.state.Set(fmt.Append(nil, "key", i), []byte("value"))
	}
	p.state.Commit()
	return p
}

func (p *pair) newSite() *Site {
	engine := memkv.New()
	return &Site{
		Lane: p.loop.NewLane(p.rng.Uint64(), func(work func()) { work() }, p), Engine: engine, ChunkBytes: 32, PositionKey: []byte{0},
		NewSpace: p.rng.Uint64, DropSpace: engine.Drop, HasRoom: func() bool { return true },
	}
}

func (p *pair) Now() time.Duration              { return p.now }
func (*pair) Wall() time.Time                   { return time.Time{} }
func (*pair) Flush()                            {}
func (*pair) FlushUrgent()                      {}
func (*pair) SnapshotEnded(api.ReplicaID, bool) {}
func (*pair) SnapshotTooSlow(api.ReplicaID)     {}
func (*pair) Match(api.ReplicaID) uint64        { return 0 }
func (*pair) CaughtUp(api.ReplicaID) bool       { return false }
func (*pair) Alive(api.ReplicaID) bool          { return true }
func (*pair) FirstIndex() uint64                { return 1 }

func (p *pair) SendChunk(chunk *wire.SnapshotChunk) {
	chunk = chunk.CloneVT()
	p.sent = append(p.sent, func() {
		r := p.receiver
		r.Receive(chunk, func(ack *wire.SnapshotAck) { p.sent = append(p.sent, func() { p.sender.Acked(ack) }) }, func([]byte) {
			copied := r.site.Engine.Snapshot(r.Take())
			defer copied.Close()
			if p.installed++; !slices.Equal(dump(copied), dump(p.state)) {
				p.t.Fatalf("the copy is %q", dump(copied))
			}
		})
	})
}

func (p *pair) begin() { p.sender.Begin(follower, 1, p.state.Snapshot(), 1, 1) }

func (p *pair) deliver(message int) {
	p.sent[message]()
	for worked := true; worked; {
		worked, _ = p.loop.Step()
	}
}

// Messages are repeated and overtake each other, while transfers begin again and the receiver loses what it has.
func TestLateMessagesNeverSpoilACopy(t *testing.T) {
	installed := 0
	for seed := range uint64(300) {
		p := newPair(t, seed)
		p.begin()
		for range 300 {
			switch n := p.rng.IntN(100); {
			case n < 4:
				p.begin()
			case n < 7:
				p.receiver.Abandon()
			default:
				p.deliver(max(len(p.sent)-1-int(2*p.rng.ExpFloat64()), 0))
			}
		}
		installed += p.installed
	}
	if installed < 100 {
		t.Errorf("only %d copies were finished", installed)
	}
}

// The follower's digests agree, and it then loses its part and is sent the same chunks again.
func TestAnswersFromALostCopyDoNotCountForTheNext(t *testing.T) {
	p := newPair(t, 1)
	p.begin()
	next := 0
	for ; next < 6; next++ {
		p.deliver(next)
	}
	next = len(p.sent)
	resumed := next
	for p.begin(); next < resumed+4; next++ {
		p.deliver(next)
	}
	p.receiver.Abandon()
	for next = resumed; next < len(p.sent); next++ {
		p.deliver(next)
	}
	for p.begin(); next < len(p.sent); next++ {
		p.deliver(next)
	}
	if p.installed != 1 {
		t.Errorf("%d copies were finished", p.installed)
	}
}

// Its node is up, but its link or its disk needs longer for a chunk than the sender waits.
func TestACopyThatGetsNoAnswersIsReported(t *testing.T) {
	p := newPair(t, 1)
	p.begin()
	for range 2 {
		p.now += 2 * chunkTimeout
		p.sender.Tick(p.now)
	}
	if p.sender.Sending(follower) || !p.sender.TooSlow(follower) {
		t.Error("nothing says that the copy has had to start again")
	}
	if p.begin(); p.sender.logFor(follower).pace != nil {
		t.Error("writes would be held up for it")
	}
}

// An engine may go back to any state that was once durable, and a space that has a position passes for whole.
func TestAnUnfinishedCopyNeverHasAPosition(t *testing.T) {
	p := newPair(t, 1)
	site := p.receiver.site
	site.Engine.(*memkv.Engine).TableKeys = 1
	p.begin()
	for next := 0; p.installed == 0; next++ {
		for _, space := range site.Engine.Spaces() {
			if site.Engine.Snapshot(space).Get(site.PositionKey) != nil {
				t.Fatalf("after %d messages the copy passes for whole", next)
			}
		}
		p.deliver(next)
	}
}
