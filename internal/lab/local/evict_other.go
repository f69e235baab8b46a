//go:build !linux

package local

func (*process) evictBeyond(int64) {}
