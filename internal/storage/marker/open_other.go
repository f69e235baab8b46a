//go:build !linux

package marker

import "errors"

// Open fails, since only Linux is known to have a file system in memory.
func Open(string, string) (*Marker, func(), error) { return nil, nil, errors.ErrUnsupported }
