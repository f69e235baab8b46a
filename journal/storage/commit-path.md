# What a commit does on three replicas

**The problem.** Whatever apply does is done three times. The design has apply look up the request id, check the record's
version, and store the change with both records. A read in Pebble costs about 9 µs of CPU here, whether or not the key is there,
and a write about 4.5 µs with its compaction ([storage-layout](storage-layout.md)). Done as written, that is 45 to 55 µs a replica, or half of
a 32-core machine at 120,000 writes a second. With data larger than memory, followers would also read the disk for every write.

**What we chose: the leader decides, and replicas only write.** The command carries the new record and its finished effects on
each index. Apply checks only what is in memory: the attempt's term, the floor, and the version of the table's definition.

This changes two of the design's rules, so it needed an argument and a model. A key's latch is held until its commit is applied; a
commit counts only in the term that made it; and a leader serves only after it has applied all earlier terms. So nothing can
change a record, or store a result for its request id, between the leader's read and the apply. `model/intents.pml` holds
without the version check, and breaks if the latch goes too.

Then the remaining engine calls, one by one:

| Call | What we did | What it costs elsewhere |
|---|---|---|
| Looking up the request id | Each epoch remembers its greatest id. Our clients' ids rise with time, so a new one is usually known to be new. | Ids that arrived out of order still took a read; see [write-cost](write-cost.md). |
| Reading a record that is being created | Each shard remembers its greatest key, in the same way. | Random keys gain nothing. |
| The change, with both records | It is stored as its effects, about a quarter of the bytes, and not at all if it has none. | The log cannot feed a build that started later, which the design does not ask of it. A general change feed would need more. |
| One key for each change | The changes between two saves are one key. | A fetch that starts inside a run decodes all of it. |
| The applied position, checkpoints, intents | They live in memory, and are saved with each batch of 24 KB. | After a crash more is replayed from the Raft log. |

**Considered and not built.** Request ids in a hash table in memory would save the last write, but ten minutes of them are
72 million at Quillmart's rate, and every restart would have to read them all back. Keeping the last id inside the record fails
for deletes, and for hot records.

**A wrong guess.** We expected Raft to be the main cost of a write. In the first profile all of `raft.Step` was 5% of a node's
time and `Ready` 3%, while Pebble's reads were 17% and system calls 23%.
