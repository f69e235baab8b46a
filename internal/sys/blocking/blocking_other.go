//go:build !linux || !(amd64 || arm64)

package blocking

import "time"

// Sleep is an ordinary sleep here.
func Sleep(d time.Duration) { time.Sleep(d) }

// ReadAt leaves every read to its caller here.
func ReadAt(uintptr, []byte, int64, int64) bool { return false }
