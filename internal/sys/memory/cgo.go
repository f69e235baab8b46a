//go:build cgo

package memory

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// Left to itself, glibc keeps an arena for each thread, and then holds twice what Pebble has asked for.
// This runs before the Go runtime starts any thread. It also has freed memtables go back to the kernel.
__attribute__((constructor)) static void limit_malloc(void) {
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
}
#endif
*/
import "C"

// OffHeap is the part of a node's memory that the Go runtime does not know of. With cgo, Pebble allocates its own.
func OffHeap(memory int64) int64 { return Engine(memory) }
