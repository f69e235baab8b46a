# The audit log lost exports, copies and the sources of a flood

**Who found it.** We did, when we [built it](../features/narrow-grants-and-audit-copies.md).

| How it showed | Cause | Fix | Test that failed before |
|---|---|---|---|
| A page came within 3 ms, and its entry up to a second later. A node that died in between left no trace. | Exports are noted on a lane, which must not wait for a disk. | The note wakes the writer, and the request is put aside until the entry is synced. | `TestAnExportIsInTheAuditLogBeforeItsFirstPageIsAnswered` |
| An entry was gone once its first four nodes had been replaced. | Copies were made once. | When a node goes, or its keepers change, each offers them its newest 1,000 entries of each kind. They keep those that they lack. | `TestNodesThatComeLaterGetTheAuditLogOnce`, which adds nodes and replaces none |
| A flood's refusals were one number. | The bound on entries. | That entry counts them by key and by host, the busiest first. | `TestTheRefusalsThatAreOnlyCountedNameTheirSources` |

**Not chosen.** To refuse a first page until it is noted would fail callers that do not retry. To refuse changes beside a full disk would keep an operator from dropping the table that fills it; three other nodes have the entry.
An entry for each refusal lets any stranger fill the disk, or push out the rest, so `TestEveryRefusalOfAFloodIsRecorded` stays an expected failure.

**Cost.** A caller's first page at each node waits for one sync, once in ten minutes. The loss of a node has every other read its audit files and send up to 9,000 entries. That was not timed in a large cluster.

**Still open.** A page goes on unrecorded if the disk takes over a second. Older entries are not copied again, nor any by a node that is down during the change.
