package raftlog

import (
	"github.com/ledgerline/ledgerline/internal/sys/trial"
	"sync/atomic"
	"time"
)

// A disk may take a third less for seconds at a time. Each step of a sync then queues behind all the tables that are being
// written, and every write waits for tens of milliseconds. Those tables can wait, so the log tells when its syncs are held up.
// journal/speed/what-holds.md has the measurements.

const (
	// A sync is held up if it takes over so many times as long as a quick one on this disk, and at least leastHoldUp.
	heldUpFactor, leastHoldUp = 4, 4 * time.Millisecond
	// Its own bytes may add this much each, so that a log which fills the disk by itself does not count.
	timePerByte = 10 * time.Nanosecond
	// What passes for quick nearly triples in this much time of slower syncs. So a disk that stays slow becomes the rule.
	forgetAfter = 20 * time.Second
)

// congestion follows the syncs. Only the syncer may note them.
type congestion struct {
	quick time.Duration
	until atomic.Int64 // since the epoch
}

var epoch = time.Now()

// note lets a sync that was held up stand for twice its own length, which is long enough for the next to end.
func (c *congestion) note(began, ended time.Duration, bytes int) {
	took := ended - began
	hSync.Add(took, int64(took/time.Microsecond))
	if c.quick == 0 {
		c.quick = took
	}
	if took > max(heldUpFactor*c.quick, leastHoldUp)+time.Duration(bytes)*timePerByte {
		c.until.Store(int64(ended + 2*took))
	}
	c.quick = min(took, c.quick+time.Duration(float64(c.quick)*float64(took)/float64(forgetAfter)))
}

func (c *congestion) at(now time.Duration) bool { return now < time.Duration(c.until.Load()) }

// HeldUp reports whether the latest syncs have been much slower than is usual on this disk.
func (s *Store) HeldUp() bool { return s.congestion.at(time.Since(epoch)) }

var hSync = trial.NewHist("sync")
