# A set-back during its copy left records out of a backup

**Found by** the test of the backups. The backup was complete by its own word, and lacked 89 of 60,000 records.

**Cause.** A snapshot skips the records that have changed since it began, but its position named only the time of that
beginning. If such a change was lost, its record came neither way.

**Fix.** The position also names the shard's time and timeline at each reading that followed a change, until the reader
has passed that time. Deletes count, though the snapshot never sees them. `model/cursors.pml` has no snapshots, so the
rule is not modelled.

**Test.** `TestACursorGoesOnExactlyOrIsRefusedForAReason`.

**Cost.** It needs data format 5, and a second layout of cursors. Until the cluster has risen, the bug remains.

## Lost writes that the backup had not read

A set-back to after the backup's cursor expires nothing, so a restore of a moment just before it lacked the lost writes without a
word. The only trace is the era that the shard begins, as it also does after a power cut. Shards now tell a backup how many eras
they have had. It sums those by hashes, so that splits change nothing, and `--at` refuses the moments between two cuts whose sums differ.

Comparing the sums *at* two cuts is not enough: an era that begins after a shard has reached the first cut, and before the backup
has read it, is in both. So the sum from before the first cut was chosen is compared with that from after the second was read.
Storing each era's time would narrow the doubt, but changes `Apply`. The test is the case "unread lost writes" of `TestDoubts`.
