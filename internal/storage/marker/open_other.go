//go:build !linux

package marker

import (
	"errors"
	"time"
)

// Uptime stands in for the time since the machine booted. The wall clock runs on during a suspension.
func Uptime() time.Duration { return time.Duration(time.Now().UnixNano()) }

// Open fails, since only Linux is known to have a file system in memory.
func Open(string, string, uint64) (*File, error) { return nil, errors.ErrUnsupported }

// File is never opened here.
type File struct{ *Marker }

// Check always fails.
func (*File) Check() error { return errors.ErrUnsupported }

// Close does nothing.
func (*File) Close() {}
