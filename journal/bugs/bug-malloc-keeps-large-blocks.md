# A build with cgo could hold over twice its memory

**How it showed.** Built by plain `go build`, nodes of 256 MiB reached 551 and 591 MiB under loads of large entries that a build without cgo bore in 260.

**Cause.** With cgo the engine takes its blocks from malloc, and has no setting against that. Once glibc has freed a large block it raises its threshold for `mmap`, and then keeps such blocks in its many arenas.
And the collector was paced as if the Go heap had all of `--memory`, though the engine's share was outside it.

**Fix.** A call of `mallopt` would need C. But glibc also reads those settings from the environment, so such a node first replaces itself with a process that has a fixed threshold and two arenas (`memory/malloc.go`).
It keeps its process id, and any setting that the operator has made. The collector leaves the engine's share alone. Side by side, three loads of large records peaked at 360, 390 and 426 MiB before, and at 157, 185 and 183 after.

**Test.** `TestANodeThatIsBuiltWithCgoHasMallocGiveLargeBlocksBack` holds only that the node has the setting. A short load that we tried stayed within the bound without the fix too.

**Cost.** With cgo, a start takes one more `exec`, and each block of 128 KB or more two system calls. A build without cgo is as it was.

**A loop.** The first fix started again whenever the settings were missing. But newer versions of glibc remove both from the environment of a binary that has been given capabilities, say to listen on a low port.
Such a node would never have started. That was found by reading glibc, since ours leaves them. The second start now has a mark of its own, and warns if the settings are gone (`TestANodeStartsAgainOnlyOnceThoughTheLoaderRemovesItsSettings`).
