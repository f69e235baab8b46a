//go:build !linux

package spin

// GiveWay does nothing here.
func GiveWay() {}
