//go:build !linux

package pebblekv

import "time"

func sleep(d time.Duration) { time.Sleep(d) }

// sleepAside does not, since a timer would take ten times as long as the work.
func sleepAside(time.Duration) {}
