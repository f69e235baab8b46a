//go:build !linux

package pebblekv

import "time"

func sleep(d time.Duration) { time.Sleep(d) }
