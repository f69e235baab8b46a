//go:build !linux

package fingerprint

import "errors"

// Watch would have a fingerprint renewed as soon as anyone opens it. Only Linux tells of that.
type Watch struct{}

// Watch fails on this system.
func (*File) Watch(func(), func(string)) (*Watch, error) { return nil, errors.ErrUnsupported }

// Settle does nothing.
func (*Watch) Settle() {}

// Close does nothing.
func (*Watch) Close() error { return nil }
