// Package beat lets a process's chores wake together.
//
// To wake an idle process costs several context switches, which is far more than most chores do. So those that repeat
// wait for the next multiple of their interval, counted from one start, and share that cost.
package beat

import (
	"sync/atomic"
	"time"
)

// The start is so long after the epoch.
var (
	epoch = time.Now()
	start atomic.Int64
)

// Restart counts from now on, and returns that time. A clock that counts from it too then ticks with the chores.
func Restart() time.Time {
	now := time.Now()
	start.Store(int64(now.Sub(epoch)))
	return now
}

// Until returns the time until the next multiple of an interval.
func Until(interval time.Duration) time.Duration {
	return interval - time.Since(epoch.Add(time.Duration(start.Load())))%interval
}

// Next returns a channel that receives at that time.
func Next(interval time.Duration) <-chan time.Time { return time.After(Until(interval)) }
