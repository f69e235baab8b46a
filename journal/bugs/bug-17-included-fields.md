# Bug 17: included fields multiplied a write's memory

**How it showed.** 24 writers of 400 KB killed nodes of 256 MiB at 1 GiB, if 32 indexes included the large field (`included_fields_multiply_a_writes_memory`).

**Cause.** A write was charged for its request, but its commit has a copy of the included fields for each index, which the logs and feeds copy again.
A charge at the commit alone still let ten indexes take a node to 1 GiB. Heap profiles showed three more holders: each replica kept its last command and its scratch buffers, however large;
a leader cached every entry that a slow follower lacked; and refused writes had already made their entries.

**Fix.** The entries of one write may have 4 MiB. Its account is charged 8 times what the commit adds, even if the caller leaves, and for large entries until their indexes have logged them (bug 55).
That also covers a small update that rewrites or returns a large record. A caller without room is refused before the entries are made.
Shards let go of large scratch when they are saved, and a leader caches 1 MB of applied entries at most.

**Tests.** `TestTheEntriesOfOneWriteAreBounded`, `TestAWriteIsChargedForItsCommitThoughItsCallerLeaves`, `TestASmallUpdateIsChargedForTheRecordThatItReturns`,
`TestShardsKeepNoCopyOfTheirLastLargeCommand` and `TestTheCacheCanBeCutToSomeBytes`.

**Cost.** A write whose entries pass 4 MiB is `invalid`, also for a record that is older than its indexes; it can still be deleted or made smaller. Large writes get `overloaded` sooner, and allocate their buffers anew.

A build with cgo still took over twice its memory, which is [mended since](bug-malloc-keeps-large-blocks.md).
