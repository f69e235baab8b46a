//go:build !linux

package datadir

// deviceOf takes all file systems for one.
func deviceOf(string) uint64 { return 0 }
