# A default build held over twice its memory

**How it showed.** Built by plain `go build`, nodes of 256 MiB reached 551 and 591 MiB under loads of large entries that a build without cgo bore in 260.

**Cause.** With cgo the engine takes its blocks from malloc. Once glibc has freed a large block it raises its threshold for `mmap`, and then keeps such blocks in its arenas.

**Fix.** A build with cgo fixes the threshold at glibc's initial 128 KiB (`memory/malloc_cgo.go`). The first of those loads then peaked at 322 MiB. A build without cgo leaves that file out, and is still the one to run.

**Test.** `TestLargeBlocksThatCFreesGoBackToTheKernel`.

**Cost.** With cgo, each block of over 128 KiB is mapped and unmapped. The collector's limit still does not see the engine's share there.
