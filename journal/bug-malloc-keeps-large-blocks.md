# A build with cgo can hold over twice its memory (open)

**How it shows.** Built by plain `go build`, nodes of 256 MiB reached 551 and 591 MiB under loads of large entries that a build without cgo bore in 260.

**Cause.** With cgo the engine takes its blocks from malloc. Once glibc has freed a large block it raises its threshold for `mmap`, and then keeps such blocks in its arenas.

**What was tried.** One call of `mallopt` fixed the threshold, and the first of those loads then peaked at 322 MiB. We took it out again, since Ledgerline has no C in it. The build to run is the one with `CGO_ENABLED=0`.

**Tests.** None. The peak varies too much from run to run for an expected failure, and a test of malloc alone would need C.
