//go:build cgo && linux && !race

package memory

const usesMalloc = true
