//go:build !linux

package sched

import "time"

// Nap is an ordinary sleep here.
func Nap(d time.Duration) { time.Sleep(d) }
