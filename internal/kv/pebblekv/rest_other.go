//go:build !linux

package pebblekv

import "time"

func rest(d time.Duration) { time.Sleep(d) }
