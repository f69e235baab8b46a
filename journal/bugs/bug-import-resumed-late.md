# A resumed import left lines out, or gave a value to the later line

**Found** by a review of the known limits of 0.2.0, and by a tester's reading.

## Resumed after ten minutes

The shards had forgotten the ids of the last batch, so all its lines, up to 65,536, were named as in doubt and left out. That included those that had been written.

Once its ids are forgotten no old try can take effect, so the import now looks at the batch's records (`bulk/forgotten.go`). A record that equals its line needs nothing,
and one that is older than the batch has not had it. An absent record is the usual case, and the hard one: the line never arrived, or it did and was deleted.
The bookmark therefore keeps each shard's LSN from before the batch. If every LSN since is the version of a record of the batch, nothing was deleted or written over.

| Other ways | Why not |
|---|---|
| Put absent lines anyway | It brings back what the application has deleted. |
| Keep the results for longer | It only moves the limit, and every write pays. |
| A mark in the table for each line | It takes a transaction for each. |

Any other write to the shard, a logged refusal or a new leader made a gap in those LSNs, so beside a running application all absent lines stayed in doubt.
But only a delete makes a written record absent. So from format 7 the shard's refusal also says after which LSN it has deleted nothing, and an absent line is put if that is from before the batch.
Each replica keeps that LSN in memory, and takes its start for a delete. The cases "busy" and "changed" of the test failed before.

One delete still put all of a shard's absent lines in doubt. So a replica now keeps 1,024 such LSNs, by the key's hash, and after n deletes a line is in doubt with a chance of 1 − e^(−n/1024).
The case "deleted" failed before that: it left out six lines, and now only the one that was really deleted. To list the last deletes exactly would take more memory, and end all at once when the list is full.

**Still open.** Lines stay in doubt if their shard has deleted many records, as by expiry, or was split, or has restarted after other writes. So do those whose records others have written. They are named, and the command fails.
Two histories leave the same shard once it has forgotten the results: line 1 was written and deleted while line 4 never arrived, or the reverse.
Only a note that lasts until the import returns would tell them apart. That is a second kind of result, which splits and merges must carry and nobody may ever come to delete. It is not built.

**Cost.** A resumed batch first sends one refused delete for each key, and two if its ids are forgotten. A replica that has deleted anything keeps 8 KiB more in memory.

## A retry overtook an earlier line

After a kill all open lines are retried, and a retry makes a write that was never sent. If the first of two lines with one unique value was finally refused as overloaded, it
waited for a new id until the second had been retried, and had taken the value. The first now gets its own new id, which is saved, before the second is retried.

**Tests.** `TestAnImportThatIsResumedLateGoesByItsRecords` and `TestNoRetryOvertakesALineThatWasRefusedAsOverloaded`.
