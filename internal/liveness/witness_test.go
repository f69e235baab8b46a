package liveness

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// lastBeat keeps the last beat that a monitor sent.
type lastBeat struct{ beat *wire.Beat }

func (l *lastBeat) Send(_ uint32, beat *wire.Beat)     { l.beat = beat }
func (l *lastBeat) Changed(uint32, Peer)               {}
func (l *lastBeat) Vouched(uint64)                     {}
func (l *lastBeat) Objected()                          {}
func (l *lastBeat) Save(_ *wire.NodeMeta, done func()) { done() }

func TestAWitnessForgetsWhatAPauseMayHaveOutdated(t *testing.T) {
	const peer, oldRun, newRun = 2, 20, 21
	for _, c := range []struct {
		name            string
		wasDown, ticked bool
		pause           time.Duration
		testifies       bool
	}{
		{name: "no pause", pause: Interval, testifies: true},
		{name: "long enough for the others to go on", pause: DefaultSilence, ticked: true},
		{name: "the new run is heard before the pause is noticed", pause: DefaultSilence},
		{name: "a short one while the peer is down", pause: DefaultSilence, wasDown: true, ticked: true, testifies: true},
		{name: "long enough for the peer to come and go", pause: time.Second, wasDown: true, ticked: true},
	} {
		var sent lastBeat
		m := New(&sent, 10, &wire.NodeMeta{}, DefaultSilence, 0)
		m.Watch([]uint32{peer}, 0)
		m.Heard(peer, &wire.Beat{Run: oldRun, Generation: 7, Hearing: true}, 0)
		if c.wasDown {
			m.Disconnected(peer, 0)
		}
		now := c.pause
		if c.ticked {
			m.Tick(now)
		}
		for end := now + time.Second; now < end; now += Interval / 2 {
			m.Heard(peer, &wire.Beat{Run: newRun, Generation: 8, Hearing: true}, now)
			m.Tick(now)
			if sent.beat.WitnessedRun == oldRun && !c.testifies {
				t.Fatalf("%s: it testifies", c.name)
			}
		}
		if c.testifies && sent.beat.WitnessedRun != oldRun {
			t.Errorf("%s: it does not testify", c.name)
		}
	}
}

func TestAWitnessThatWakesDoesNotSpeakOfTheRunBeforeLast(t *testing.T) {
	const peer = 2
	var sent lastBeat
	m := New(&sent, 10, &wire.NodeMeta{}, DefaultSilence, 0)
	m.Watch([]uint32{peer}, 0)
	m.Heard(peer, &wire.Beat{Run: 20, Generation: 7}, 0)
	m.Heard(peer, &wire.Beat{Run: 21, Generation: 30}, 0)
	// The peer returns with the disk that run 20 left, and is heard before the next tick.
	m.Heard(peer, &wire.Beat{Run: 22, Generation: 7}, time.Second)
	if sent.beat.WitnessedRun == 20 {
		t.Error("it vouches for a disk that it knows to be old")
	}
}

func TestAWitnessThatWasSuspendedDoesNotTestify(t *testing.T) {
	const peer = 2
	var sent lastBeat
	m, wall := New(&sent, 10, &wire.NodeMeta{}, DefaultSilence, 0), time.Unix(1e9, 0)
	m.Watch([]uint32{peer}, 0)
	m.CompareClocks(0, wall)
	m.Heard(peer, &wire.Beat{Run: 20, Generation: 7}, 0)
	m.CompareClocks(time.Millisecond, wall.Add(3*time.Second))
	m.Heard(peer, &wire.Beat{Run: 21, Generation: 7}, time.Millisecond)
	if sent.beat.WitnessedRun != 0 {
		t.Error("it vouches for what it slept through")
	}
}

func TestAWitnessThatMayHaveBeenCutOffDoesNotVouch(t *testing.T) {
	const peer, other = 2, 3
	for otherLostAt, unsure := range map[time.Duration]bool{time.Second: false, 3*time.Second - Interval: true, 4 * time.Second: true} {
		var sent lastBeat
		m := New(&sent, 10, &wire.NodeMeta{}, DefaultSilence, 0)
		m.Watch([]uint32{peer, other}, 0)
		var now time.Duration
		for ; now < 5*time.Second; now += Interval / 2 {
			if now < 3*time.Second {
				m.Heard(peer, &wire.Beat{Run: 20, Generation: 7, Hearing: true}, now)
			}
			if now < otherLostAt {
				m.Heard(other, &wire.Beat{Run: 30, Hearing: true}, now)
			}
			m.Tick(now)
		}
		m.Heard(peer, &wire.Beat{Run: 22, Generation: 7}, now)

		n := newNode()
		n.live(time.Second, &wire.Beat{Run: 10, HeardRun: thisRun, WitnessedRun: diskRun, WitnessedGeneration: diskGeneration, Unsure: sent.beat.Unsure})
		if sent.beat.WitnessedRun != 20 || n.vouched == unsure {
			t.Errorf("with the other peer lost at %v, the witness says %v, and vouched is %t", otherLostAt, sent.beat, n.vouched)
		}
	}
}

func TestBeatsThatACutHeldBackDoNotMakeAWitnessSure(t *testing.T) {
	const peer, other = 2, 3
	var sent lastBeat
	m := New(&sent, 10, &wire.NodeMeta{}, DefaultSilence, 0)
	m.Heard(peer, &wire.Beat{Run: 20, Generation: 7, Hearing: true}, 0)
	m.Heard(other, &wire.Beat{Run: 30, Hearing: true}, 0)
	m.Watch([]uint32{peer, other}, 0)
	var now time.Duration
	for ; now < 5*time.Second; now += Interval / 2 {
		m.Tick(now)
	}
	m.Heard(peer, &wire.Beat{Run: 20, Generation: 8, Hearing: true}, now)
	m.Heard(peer, &wire.Beat{Run: 22, Generation: 8}, now)
	if sent.beat.WitnessedRun != 20 || !sent.beat.Unsure {
		t.Errorf("the witness says %v", sent.beat)
	}
}
