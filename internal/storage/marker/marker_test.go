package marker

import (
	"testing"
	"time"
)

func TestAMarkerVouchesOnlyForTheLogAsItWasLeft(t *testing.T) {
	var m Marker
	m.Begin(7, 100)
	m.Advance(200)
	for _, c := range []struct {
		log           string
		run, position uint64
		want          bool
	}{
		{"as it was left", 7, 200, true},
		{"with a sync that nobody learned of", 7, 250, true},
		{"copied earlier in the run", 7, 199, false},
		{"last opened by another run", 6, 900, false},
		{"that names no run", 0, 200, false},
	} {
		if got := m.Vouches(c.run, c.position); got != c.want {
			t.Errorf("for a log %s: %v, want %v", c.log, got, c.want)
		}
	}
}

func TestAnEmptyMarkerVouchesForNothing(t *testing.T) {
	var m Marker
	if m.Vouches(0, 0) {
		t.Error("a new marker vouches for an empty log")
	}
	m.Begin(7, 100)
	m.Forget()
	m.Advance(200)
	if m.Vouches(7, 200) || m.Vouches(0, 200) {
		t.Error("a forgotten marker vouches")
	}
}

// A restored log is shorter than the one that it replaced, and the run that opens it starts from there.
func TestANewRunDisownsTheLast(t *testing.T) {
	var m Marker
	m.Begin(7, 200)
	m.Begin(8, 50)
	if m.Vouches(7, 200) {
		t.Error("it vouches for the last run's log")
	}
	if !m.Vouches(8, 50) {
		t.Error("it does not vouch for this run's log")
	}
}

func TestAMarkerIsForgottenOnceTheClockHasBeenSet(t *testing.T) {
	for _, by := range []time.Duration{-time.Hour, 0, time.Hour} {
		var m Marker
		m.noteBoot(24 * time.Hour)
		m.Begin(7, 100)
		m.noteBoot(24*time.Hour - by)
		if got := m.Vouches(7, 100); got != (by == 0) {
			t.Errorf("with the clock set by %v: vouches %v", by, got)
		}
	}
}
