// Package beat lets a process's chores wake together.
//
// To wake an idle process costs several context switches, which is far more than most chores do. So those that repeat
// wait for the next multiple of their interval, counted from one start, and share that cost.
package beat

import "time"

var start = time.Now()

// Until returns the time until the next multiple of an interval.
func Until(interval time.Duration) time.Duration { return interval - time.Since(start)%interval }

// Next returns a channel that receives at that time.
func Next(interval time.Duration) <-chan time.Time { return time.After(Until(interval)) }
