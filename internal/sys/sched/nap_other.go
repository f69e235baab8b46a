//go:build !linux

package sched

import "time"

// Nap sleeps for well under a millisecond, where the system can.
// Nap is an ordinary sleep here.
func Nap(d time.Duration) { time.Sleep(d) }

// GiveWay does nothing here.
func GiveWay() {}
