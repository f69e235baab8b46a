//go:build !linux

package fingerprint

import "errors"

// Watermark needs Linux.
func Watermark(string) error { return errors.ErrUnsupported }
