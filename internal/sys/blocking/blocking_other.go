//go:build !linux || !(amd64 || arm64)

package blocking

import "time"

// Sleep is an ordinary sleep here.
func Sleep(d time.Duration) { time.Sleep(d) }

// TryReadAt never succeeds here.
func TryReadAt(uintptr, []byte, int64) (filled, fetching bool) { return false, false }

// ReadAt leaves every read to its caller here.
func ReadAt(uintptr, []byte, int64, int64) bool { return false }

// A Signal is a channel here.
type Signal struct{ sent chan struct{} }

// NewSignal returns one that has not been sent.
func NewSignal() *Signal { return &Signal{make(chan struct{}, 1)} }

// Send never blocks.
func (s *Signal) Send() {
	select {
	case s.sent <- struct{}{}:
	default:
	}
}

// Wait returns once the signal has been sent since Wait last returned.
func (s *Signal) Wait() { <-s.sent }
