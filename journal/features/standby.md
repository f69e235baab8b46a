# A standby: a restore that goes on from cut to cut

## The problem

Losing a region meant a cold restore, which a trial user put at eight hours for the target's data, and the restored cluster had
no API keys. The aim was a second cluster at most 2 s behind at 50,000 operations a second, which takes writes within 10 s, with
no second way to replicate.

## The design, and what lost

None of the alternatives here was built, so each "lost" is an argument and not a measurement.

| Question | Chosen | Lost, and why |
|---|---|---|
| How records change | Ordinary bulk writes of each key's last record. The indexes then keep their own promises. | Loads into the engine: they have no index mutations. Every change in commit order: after a crash it takes records backwards, and meets values that later changes hold. |
| Late writes of a dead follower | Each table's definition names the one follower that may write, and a new one waits until every shard has logged that. Within one follower, request ids do it. | `if_version`: a read for each write, and no answer for an absent record. A source time in each record: a new stored format, and tombstones. |
| Who may be the follower | Its writes bear a secret number, and the catalog has only a digest. | The admin right: two more checks on the hot path, and it would not tell two followers apart. |
| Unique values that change hands | A refused write is made after the one that gives the value up. A ring goes in one transaction. A ring too large for that has the index rebuilt. | Deleting one record of a ring for a moment: a wrong answer. Ending a batch whenever a key changes its value twice: no rings, but a busy account would end one 35 times a second. |
| Where the position is | In the catalog's own shard object, noted before and after each cut. | In each table: every shard would log it twice a second, and every write under way would begin again. |
| The lag | The node adds it in `Submit`, by its view from before the read. | The client's copy of the catalog may be hours old. |
| An index that is itself behind | The catalog keeps 16 cuts with their arrival times, thinned with age, and the reply goes by the one that the index has. | Adding the two lags is wrong just after a catch-up: an index 1 s behind may lack an hour. |
| Moving back | The old side drops its tables and restores the new side's backup. | Going on from the common cut needs the new side's changes from before its backup began, and an undo after an unplanned switch. It would save hours on large data, and is the next thing to build. |
| The old side's later writes | `demote` puts them into its own backup, and `backup changes` prints them. | A diff of two clusters would not tell their order or their transactions. |

A reply is therefore no snapshot: each record is as of its stated moment or a later cut. That would take several versions of each
record, which the engine does not keep. The one call that promises an instant, the transactional get, is refused.

## What the other cluster has given out

- Tokens and feed cursors name their cluster, and were refused already.
- The cursors of queries and scans name only a table's id, which two clusters may share. So a standby's table gets a higher id than its original.
- The results by which retries are recognized do not come along, so a retried increment would count twice. A promoted table refuses
  retries whose ids the other cluster can have taken before the cut, which is up to 15 s after it, and all ids from before the promotion.

## Found by reading the first version

- **A long backlog was never caught up.** The replay holds one span of hashes in memory, and reads every file for each. By estimate an hour
  at 30,000 writes a second takes 170 passes, and so over an hour. A follower now goes by way of moments that are 64 MB of changes apart.
- **A standby's own losses were for good.** Old disks or a give-up can set a shard back under a catalog that names a later cut. Each cut is now
  noted with a token for each table, which every shard checks after each cut that changes the table, and otherwise every 10 s.
- **An old backup would have stalled its cuts,** to list the bucket for missing files, and to read every list after each new one.

## Found by a tester

| Find | Remedy |
|---|---|
| A table that an application made on the standby took the name of one that was to follow, and stopped all following. | A standby refuses new tables. |
| A demoted cluster told a retry that nothing was written, though the other side had made it. | It is `outcome_unknown`, unless that cluster has the result itself. |
| After a switch was called off with the backup down, the backup still said that it had every write. | Calling it off first takes that out of the manifest. |
| A retried transaction with an id from a fast clock was made twice, since its branches were not told that it was a retry. | They are. |
| A new call with the other side's `ClientRequestToken` is made twice. | Its result comes along with its changes: see below. |
| After lost writes the first cluster served beside duplicates. The standby's index failed on them, so it dropped all its tables, again and again. | An index that fails over duplicates is made again as a rebuild, which serves beside them. Not at once: a rebuild holds up the changes until it is ready. A failure drops only its own table. |
| A standby that had lost every copy of a shard was told to drop the table, and refused that. | It takes the drop while all nodes of a shard are down, and does not retire the name. |
| A key that the first cluster had suspended and enabled again stayed suspended. | The standby notes whose suspension it is. |
| If only the standby's catalog was set back, `promote --without-backup` took a part of a cut for a whole one. | A cut counts as whole only in the catalog era in which that was noted. So after a power cut the follower must take one step first. |
| Fresh writes just after a promotion were `invalid`. A client marks its own second try as a retry, and one that goes by way of another node. | Such a try also says that it was only ever sent to this cluster. |

## Receipts

SDKs put a token in every transaction, and a new call that repeats one looks like any first try. So refusing what cannot be told would stop all
of DynamoDB's transactions for over ten minutes after every promotion. Instead each change of such a transaction is captured with 32 bytes,
its id and digest, and the follower has the record's shard keep those as a result (`base/receipts.go`). That costs the standby one more small write for each part.

| Case | Handling |
|---|---|
| A later change of the same cut replaces the record | Receipts are taken from all changes, and not only from each key's last. |
| A check | It has no change, and its result is empty anyway. One result shows that the whole has committed. |
| A delete that finds no record | It is captured as a delete, which feeds leave out. Otherwise its repeat would delete a record that was made since. |
| `--accept-partial-cut` | Records come before their receipts, and a tester saw 1,042 of 1,358 transactions count twice. Such a promotion now refuses as in the last case. |
| Only checks | They are made again, which changes nothing. |
| A long backlog | A receipt is left out once its token is too old, or it would swallow a call that uses the token anew. |
| Transactions from before the table was restored | The follower gives the table the receipts of the last 14.5 minutes of changes before its first cut. |
| Transactions from before the backup began | They have no receipts. The snapshot lists up to 512 calls, and the promoted table refuses only those. With more it refuses all stamped transactions until 12.5 minutes after the last. `promote` says so. |

Version 0.2.0 refused all in both of the last two cases. What is left meets a busy standby that is promoted within minutes of its backup's start, as in a quick switch back. To close it, a snapshot would have to carry
the shards' results. Those have no record's key, so that takes a new kind of file, and a write that is addressed by a hash. Reading the last ten minutes of changes in `promote` lost too: that is 18 million at 30,000 writes a second, and it needs the bucket.
A list of 1,024 calls came first, and stopped the follower: each byte of it counts towards a request's 8,192 fields.
A backup from before data format 6 has no receipts, and is no longer followed.

## Cuts twice a second

A manifest named up to 256 files of each table, and gained a list for each 256. At two cuts a second a week has 4,700 lists a table,
in a file that is stored at each cut and read ten times a second. So lists now hold 64, and are themselves put into lists.

## Measured

`bench/standby.py` runs both clusters, SeaweedFS and the generator on one machine. It then kills the first cluster, the backup and the follower
under load, and times `promote` up to the first write. Lags are in ms, as p50 / max. The age is measured from outside, and the others are what replies said.

| Machine | Shards, operations a second | Age of a record | Gets | Pages | First write |
|---|---|---|---|---|---|
| Three shared CPUs, one run | 22, 1,000 | 400 / 726 | 443 / 803 | 833 / 1,084 | 0.66 s |
| The same | 380, 2,000 | 614 / 1,242 | 975 / 1,691 | 1,452 / 3,546 | 0.74 s |
| A quiet machine of 32 cores, 8 for each cluster, 30 s | 380, 38,457 of 50,000 | 7,022 / 13,199 | 8,581 / 16,199 | 9,034 / 16,577 | 2.29 s |
| The same | 380, 41,993 of 50,000 | 4,076 / 12,127 | 5,218 / 13,362 | 5,592 / 13,367 | 2.49 s |
| The same | 380, 41,829 of 50,000 | 3,943 / 15,058 | 4,988 / 15,047 | 5,416 / 15,050 | 4.18 s |

**The aim of 2 s at 50,000 operations a second was missed.** The first cluster did not hold that rate on its 8 CPUs, beside a backup and on a disk that it
shared with the standby and the bucket: over 1% of its writes failed in each run. It used 5.4 to 5.6 cores, the standby 1.5 to 1.7, the backup 0.25 and the
follower 0.2. The cause was not traced, and there was no run without the backup. The first guess is that a backup's reads count as bulk work, which an
overloaded node refuses first, so that the cuts themselves were late. The next step is to give the first cluster more CPUs, and to time the cuts apart from their applying.

A page's lag is that of the last cut which its index is known to have, and so is
often one cut more than a get's.

## Where the lag goes

Both clusters had 380 shards and shared three CPUs with the generator, for 20 s. The machine was busy with other work, so the first cluster failed over 1% of its writes
in every run, as it had above. A build with timers gave these, in ms as p50 / max:

| | Offered, and answered | Asking every shard's time | Reading up to the cut | Writing the orders | Checking their tokens | Age of a record |
|---|---|---|---|---|---|---|
| Before | 3,000, 2,274 | 624 / 2,535 | 262 / 2,103 | 898 / 2,187 | 61 / 183 | 3,357 / 7,542 |
| Before | 1,500, 1,449 | 241 / 2,149 | 480 / 1,246 | 935 / 2,383 | 97 / 354 | 1,861 / 4,475 |
| Trial | 3,000, 2,080 | not asked | 614 / 2,049 | 785 / 2,264 | 44 / 206 | 2,323 / 4,518 |
| Trial | 1,500, 793 | not asked | 477 / 1,521 | 1,707 / 2,970 | 0 / 240 | 2,120 / 17,088 |

Two more runs, one of each, were starved of CPU and had ages of up to 15 s (trial) and 36 s (before). The backup and the follower used under a tenth of a core each, so the lag is waiting.

- A cut made two calls to each of 300 shards, 16 at a time: 38 round trips in a row. An overloaded node refuses them as it does writes, and each refusal costs 100 ms.
- The follower's group of writes kept its lane's turn for bulk work until it had committed. So a cut took about as many commits in a row as a lane has shards, however few its writes.
- The check of the tokens took 17 round trips in a row.

**Kept.** The check asks 96 shards at once, which makes 3 round trips. A follower's small group leaves the lane once its writes have begun.
**The gain of these is a count, and not a measurement:** the runs differ more among themselves than between the versions, and none with the last change ended.

**Taken back.** 6d527d61 had the backup ask 96 shards at once too. That broke `--workers`, which says how many are read at a time. An outside script with one worker showed it:
its cut came before a wait for the folder, and not after. The restore was right for that earlier cut.

**Not kept.** The trial had the wider reads, and also took a cut's moment from the last round's time, which saves half the calls. That changes what a cut is known to hold, and
no run under faults ended with it. It is commit fa07abe9.

**What stands in the way.** The aim of 2 s at 50,000 operations a second has still not been met, or tried beside a cluster that keeps up. It takes a machine on which both clusters have CPU to spare.
A cut's reads are [now admitted ahead of writes](../bugs/bug-cuts-are-refused-with-the-writes.md), since their cost is bounded by the writes that were taken.
