// Package budget divides a node's memory between its storage engine and the Go
// heap, and sets the garbage collector to keep within it.
package budget

import "github.com/KimMachineGun/automemlimit/memlimit"

// MinMemory is the least that a node can be given.
const MinMemory = 64 << 20

// DefaultMemory is half of what the machine, or the container, has. The rest is
// left to the page cache.
func DefaultMemory() int64 {
	total, err := memlimit.FromSystem()
	if err != nil {
		return 1 << 30
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return max(int64(total/2), MinMemory)
}
