//go:build !linux

package local

// EvictBeyond needs Linux, and does nothing here.
func EvictBeyond(int64, string, int, <-chan struct{}) {}
