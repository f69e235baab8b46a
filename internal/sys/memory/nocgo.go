//go:build !cgo

package memory

// OffHeap returns 0, since without cgo all of a node's memory is on the Go heap.
func OffHeap(int64) int64 { return 0 }
