//go:build linux && !amd64

package memory

// fault leaves the work to MADV_POPULATE_WRITE here.
func fault(uintptr) {}
