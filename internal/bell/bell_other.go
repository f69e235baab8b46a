//go:build !linux

package bell

func newKernelBell() Bell { return make(channel, 1) }
