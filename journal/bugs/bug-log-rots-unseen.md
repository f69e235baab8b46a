# Three ways in which damage to the Raft log cost more than it had to

**A quiet node's writes were only in its log, which nothing reads.** The engine flushed only when a memtable filled. So a bad sector took a lone node's writes of any age at its next crash.
Reading the log in the background would mostly read the page cache. Instead the engine now flushes within about a minute of a commit, so the log is the only copy no longer than that. The engine's tables are read by the daily consistency check.
Test: `TestAQuietEngineFlushesUnasked`. Cost: up to one small table a minute. A full disk is spared, for the reason of [bug 47](bug-47-deletes-wedge-the-engine.md).

**Two idle logs with a gap could wait for an operator.** After a gap, an entry that was not known to be committed stood only if the next one had its term. Storing the commit index at once had narrowed that to 70 ms.
Now each entry's record says by how much the term has risen, so the first entry after a gap names the term of the one before it. Test: `TestAGapCastsNoDoubtOnTheEntryThatANewTermFollows`. Cost: a change to the record in format 3, which takes no more bytes for a rise under 32.

**Damage to the last second before a reboot passes for an old copy. This was left, since no fix saves a write,** and has been [fixed since](bug-last-second-of-a-log.md). A last frame that is spoiled in place has the same bytes as a torn one, unless a second sync follows each write before it is acknowledged.
That sync would only name the loss. A rebooted disk is doubted anyway, so if another replica has the write, the shard waits for it and keeps it. If none has, every copy is destroyed, with the sync or without.
