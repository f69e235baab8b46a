//go:build !linux

package birthmark

import "errors"

func inMemory(string) bool { return false }

func reserve(string) error { return errors.ErrUnsupported }

func isReserved(string) (bool, error) { return false, nil }
