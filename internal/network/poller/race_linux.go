//go:build race

package poller

import "sync/atomic"

var transfers atomic.Uint64

// orderForRaceDetector shows the race detector that a write to a socket comes before the read of its bytes.
// Package syscall does that for ordinary calls, but does not see quiet ones.
func orderForRaceDetector() { transfers.Add(1) }
