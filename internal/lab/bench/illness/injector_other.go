//go:build !linux

package illness

import (
	"context"
	"errors"
)

var errNotLinux = errors.New("only Linux can make a local node ill")

// Injector causes illnesses, on Linux.
type Injector struct{}

// Isolated is false.
func Isolated() bool { return false }

// Isolate fails.
func Isolate(context.Context) error { return errNotLinux }

// New fails.
func New([]string, int) (*Injector, error) { return nil, errNotLinux }

// BeforeStart fails.
func (*Injector) BeforeStart(int) error { return errNotLinux }

// Inflict fails.
func (*Injector) Inflict(context.Context, string, Node) (int64, error) { return 0, errNotLinux }

// CutOff fails.
func (*Injector) CutOff(context.Context, []Node) (int64, error) { return 0, errNotLinux }

// Close does nothing.
func (*Injector) Close() {}
