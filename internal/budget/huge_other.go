//go:build !linux

package budget

import "time"

type hugePages struct{}

func reserveHugePages(int64) hugePages   { return hugePages{} }
func (hugePages) touch(int64, time.Time) {}
