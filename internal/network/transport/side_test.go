package transport

import (
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

var lastNumber atomic.Uint64

// readerOfLane sends a new number from one lane until it arrives, and returns the lane that has read it.
func (e *end) readerOfLane(t *testing.T, lane int, to *end) int {
	t.Helper()
	number := lastNumber.Add(1)
	eventually(t, "a frame to arrive", func() bool {
		e.Sockets(lane).Send(to.node.Id, binary.BigEndian.AppendUint64(nil, number), 0)
		return slices.Contains(to.numbers(), number)
	})
	to.mu.Lock()
	defer to.mu.Unlock()
	return to.readers[slices.Index(to.received, number)]
}

// keepBusy has a lane write often, until both ends have its side link.
func (e *end) keepBusy(t *testing.T, lane int, to *end) {
	t.Helper()
	near, far := e.peer(to.node.Id), to.peer(e.node.Id)
	eventually(t, "a side link", func() bool {
		for range sideWrites {
			e.Sockets(lane).Send(to.node.Id, make([]byte, 8), 0)
			e.Sockets(lane).Flush()
		}
		side := near.sideOf(lane)
		return near.sides[side].current.Load() != nil && far.sides[side].current.Load() != nil
	})
}

// linked returns two nodes whose main link has carried frames both ways.
func linked(t *testing.T, lanesOfA, lanesOfB int, dialer *Dialer) (a, b *end) {
	a, b = pairWithLanes(t, lanesOfA, lanesOfB, dialer)
	a.readerOfLane(t, 0, b)
	b.readerOfLane(t, 0, a)
	return a, b
}

func TestOnlyABusyLaneGetsALinkToTheSameLaneOfItsPeer(t *testing.T) {
	t.Parallel()
	a, b := linked(t, 3, 3, &Dialer{})
	a.keepBusy(t, 2, b)
	if there, back := a.readerOfLane(t, 2, b), b.readerOfLane(t, 2, a); there != 2 || back != 2 {
		t.Errorf("the busy lane is read by lane %d, and its answers by lane %d", there, back)
	}
	if reader := b.readerOfLane(t, 1, a); reader != 0 {
		t.Errorf("the quiet lane is read by lane %d", reader)
	}
}

func TestNeighbouringLanesShareALinkToASmallerPeer(t *testing.T) {
	t.Parallel()
	a, b := linked(t, 4, 2, &Dialer{})
	a.keepBusy(t, 3, b)
	var readers []int
	for lane := range 4 {
		readers = append(readers, a.readerOfLane(t, lane, b))
	}
	if back := b.readerOfLane(t, 1, a); !slices.Equal(readers, []int{0, 0, 1, 1}) || back != 2 {
		t.Errorf("the larger node's lanes are read by %v, and the smaller's second by %d", readers, back)
	}
}

func TestAPeerThatNamesNoLanesHasOneLink(t *testing.T) {
	t.Parallel()
	a, b := linked(t, 4, 4, &Dialer{})
	p := a.peer(b.node.Id)
	if p.lanes.Store(0); p.sideOf(3) != 0 {
		t.Errorf("the last lane would use link %d", p.sideOf(3))
	}
}

func TestASideLinkBeyondThePeersLanesIsRefused(t *testing.T) {
	t.Parallel()
	a, b := linked(t, 4, 2, &Dialer{})
	if _, err := a.peer(b.node.Id).dial(b.node, 3); err == nil {
		t.Error("it was accepted")
	}
}

func TestALaneWhoseSideLinkFallsSilentGetsThroughAgain(t *testing.T) {
	t.Parallel()
	p := newProxy(t)
	a, b := linked(t, 2, 2, &Dialer{Proxy: p.address})
	a.keepBusy(t, 1, b)
	p.hold()
	if a.readerOfLane(t, 1, b); a.disconnected.Load() != 0 {
		t.Error("the peer was said to be out of reach, although the main link works")
	}
}

func TestASilentSideLinkIsPassedByUntilItSpeaksAgain(t *testing.T) {
	t.Parallel()
	p := newProxy(t)
	a, b := linked(t, 2, 2, &Dialer{Proxy: p.address})
	a.keepBusy(t, 1, b)
	for _, ends := range [][2]*end{{a, b}, {b, a}} {
		ends[0].sideSilence = sideSilence
		watch := ends[0].peer(ends[1].node.Id).sides[1].current.Load().watch
		watch.mu.Lock()
		watch.timer.Stop()
		watch.timer = time.NewTimer(time.Hour) // Neither end hangs up.
		watch.mu.Unlock()
	}
	tunnel := p.hold()
	if reader := a.readerOfLane(t, 1, b); reader != 0 {
		t.Fatalf("lane %d has read the frame", reader)
	}
	tunnel.resume()
	eventually(t, "the side link to be used again", func() bool { return a.readerOfLane(t, 1, b) == 1 })
}

func TestSideLinksEndWithTheMainLink(t *testing.T) {
	t.Parallel()
	a, b := linked(t, 2, 2, &Dialer{})
	a.keepBusy(t, 1, b)
	p := a.peer(b.node.Id)
	side := p.sides[1].current.Load()
	p.current.Load().hangUp(io.EOF)
	eventually(t, "the side link's end", func() bool { return side.life.Err() != nil })
	a.readerOfLane(t, 1, b)
}

func TestRevocationsTravelAheadOfFramesOnASideLink(t *testing.T) {
	t.Parallel()
	a, b := linked(t, 2, 2, &Dialer{})
	a.keepBusy(t, 1, b)
	a.revoked.count.Store(3)
	if reader := a.readerOfLane(t, 1, b); reader != 1 || b.revoked.CountRevoked() != 3 {
		t.Errorf("lane %d has read a frame after %d revocations of 3", reader, b.revoked.CountRevoked())
	}
}
