//go:build !linux

package budget

// PreferHugePages does nothing here.
func PreferHugePages(int64) {}
