package absence

import (
	"testing"
	"time"
)

const tick = 50 * time.Millisecond

// machine runs one process after another.
type machine struct {
	*Tracker
	now, stored   time.Duration
	absent, known bool
}

func newMachine() *machine {
	m := &machine{known: true}
	m.restart()
	m.run(2 * time.Second)
	return m
}

func (m *machine) restart() {
	m.Tracker = NewTracker(Config{
		Long:   10 * time.Second,
		Uptime: func() time.Duration { return m.now },
		Store:  func(at time.Duration, absent bool) { m.stored, m.absent, m.known = at, absent, true },
	}, m.stored, m.absent, m.known)
}

func (m *machine) run(d time.Duration) {
	for end := m.now + d; m.now < end; m.now += tick {
		m.Tick()
	}
}

func TestWhatCountsAsAnAbsence(t *testing.T) {
	flicker := func(m *machine, between func()) {
		for range 4 {
			m.now += 3 * time.Second
			between()
			m.run(4 * tick)
		}
	}
	for name, c := range map[string]struct {
		play   func(*machine)
		absent bool
	}{
		"a long run":                 {func(m *machine) { m.run(time.Minute) }, false},
		"a short pause":              {func(m *machine) { m.now += 9 * time.Second }, false},
		"a short stop":               {func(m *machine) { m.now += 9 * time.Second; m.restart() }, false},
		"a long pause, before ticks": {func(m *machine) { m.now += 11 * time.Second }, true},
		"a long pause, after ticks":  {func(m *machine) { m.now += 11 * time.Second; m.run(time.Minute) }, true},
		"a long stop":                {func(m *machine) { m.now += 11 * time.Second; m.restart() }, true},
		"a reboot":                   {func(m *machine) { m.known = false; m.restart() }, true},
		"lives between two probes":   {func(m *machine) { flicker(m, m.restart) }, true},
		"wakes between two probes":   {func(m *machine) { flicker(m, func() {}) }, true},
	} {
		m := newMachine()
		if c.play(m); m.Lasts() != c.absent {
			t.Errorf("%s: the node has an absence: %v", name, m.Lasts())
		}
	}
}

func TestOnlyAnAnswerFromAfterAnAbsenceEndsIt(t *testing.T) {
	m := newMachine()
	m.now += time.Minute
	m.run(time.Minute)
	if m.restart(); m.KeysConfirmed() {
		t.Fatal("a restart has confirmed the node's keys")
	}
	m.ConfirmKeys(1)
	m.run(time.Minute)
	if m.restart(); !m.KeysConfirmed() {
		t.Fatal("a restart has undone another node's confirmation")
	}
	first, lasts := m.Latest()
	if !lasts {
		t.Fatal("a restart has ended the absence")
	}
	m.now += time.Minute
	m.End(first)
	second, lasts := m.Latest()
	if !lasts {
		t.Fatal("an answer from before a pause has ended the absence")
	}
	m.End(second)
	m.ConfirmKeys(second)
	if m.restart(); m.Lasts() {
		t.Error("the absence has come back with a restart")
	}
}
