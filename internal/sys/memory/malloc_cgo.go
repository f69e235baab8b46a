//go:build cgo && linux

package memory

// Ledgerline needs no cgo, but `go build` turns it on wherever there is a C compiler. The engine then takes its blocks from malloc.
// Once glibc has freed a large block, it serves later ones from its arenas and keeps them, which doubles a node's memory.
// A threshold that has been set stays where it is, so large blocks go back to the kernel.

// #include <malloc.h>
//
// static void fix_threshold(void) {
// #ifdef M_MMAP_THRESHOLD
// 	mallopt(M_MMAP_THRESHOLD, 128 << 10);
// #endif
// }
import "C"

func init() { C.fix_threshold() }
