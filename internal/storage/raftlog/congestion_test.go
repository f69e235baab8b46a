package raftlog

import (
	"testing"
	"time"
)

func TestSyncsAreHeldUpOnlyWhileTheyAreSlowerThanIsUsualForTheirDiskAndSize(t *testing.T) {
	const ms = time.Millisecond
	var c congestion
	var now time.Duration
	for _, step := range []struct {
		name         string
		each, length time.Duration
		bytes        int
		heldUp       bool
	}{
		{"a quick disk", ms / 2, time.Second, 30 << 10, false},
		{"a little slower", 3 * ms, time.Second, 100 << 10, false},
		{"frames of a load", 20 * ms, time.Second, 4 << 20, false},
		{"a spell", 20 * ms, 5 * time.Second, 600 << 10, true},
		{"its end", ms / 2, 50 * ms, 30 << 10, false},
		{"a disk that has become slow", 50 * ms, 10 * time.Second, 1 << 10, true},
		{"and has stayed so", 50 * ms, time.Minute, 1 << 10, false},
	} {
		for end := now + step.length; now < end; now += step.each {
			c.note(now, now+step.each, step.bytes)
		}
		if c.at(now) != step.heldUp {
			t.Errorf("%s: held up is %v, and a quick sync takes %v", step.name, c.at(now), c.quick)
		}
		if c.at(now + time.Second) {
			t.Errorf("%s: a log that has been idle for a second is held up", step.name)
		}
	}
}
