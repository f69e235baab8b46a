package memory

// fault has the kernel supply the page at an address of the heap, by atomically adding nothing to a byte there.
//
// MADV_POPULATE_WRITE would do that too, but it holds the lock of the whole address space meanwhile. A loop whose
// allocation needs a new mapping then waits for milliseconds. A fault locks only its own mapping. This is assembly
// since Go may not hold a pointer to heap that is not in use.
func fault(address uintptr)
