//go:build !linux

package futex

func newKernelBell() Bell { return make(channel, 1) }
