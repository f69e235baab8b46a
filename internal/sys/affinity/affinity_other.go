//go:build !linux

package affinity

import "errors"

// Usable returns nothing here.
func Usable() []int { return nil }

// Keep always fails here.
func Keep([]int) error { return errors.ErrUnsupported }

// Pin always fails here.
func Pin(int) error { return errors.ErrUnsupported }

// Hurry does nothing here.
func Hurry() (release func()) { return func() {} }

// confine does nothing here.
func confine(_, _, _ int) (release func()) { return func() {} }

// BeforeExec does nothing here.
func BeforeExec() {}
