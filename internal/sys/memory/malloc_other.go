//go:build !cgo || !linux || race

package memory

// The race detector has a malloc of its own, and so has macOS.
const usesMalloc = false
