//go:build !linux

package chaos

import "errors"

// limitFiles needs prlimit, which only Linux has.
func limitFiles(int, uint64) error { return errors.ErrUnsupported }
