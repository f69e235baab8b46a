//go:build !linux

package memory

type hugePages struct{}

func reserveHugePages(int64) hugePages { return hugePages{} }
func (hugePages) touch(int64)          {}
