# The change feed under the rules for restores, disks and memory

**The problem.** The [feed](change-feed.md) and [backups](backup.md) were built before eras, reconciliation, tombstones and the charging of every byte.
We wrote a scenario for each way in which they might break those rules, in `scenarios/changefeed_test.go`. Eleven of the first thirteen failed.

| What went wrong | Cause | Now |
|---|---|---|
| A cursor from a lost history was taken. | Every feed began at time 1 in timeline 0, whatever came before. | Its first timeline is a hash of where the shard stands. |
| A snapshot gave a version twice. | It went by the LSN, which a lost era had raised. | It goes by the version of the last change. |
| A cursor expired after 300 elections. | The shard kept 256 timelines. | It keeps 4,096. |
| A merge expired the first cursor of a second feed. | Switching a feed on raised each shard's floor to its own time, and the child took the highest. | Only dropped rows raise the floor. Old cursors fail by their timelines. |
| A cursor outlasted its feed's end, if a backup held the table. | The shard saw no difference. | Such timelines are left to backups. |
| A feed showed a record that a login could still deny. | It skipped `withheld`. | It asks for each record. |
| A delete on a full disk logged 100,089 bytes (two scenarios). | The change had the old record. | See below. |
| A cut at the greatest time was taken, after which the time would overflow. | | It is refused. |
| Two restores gave out the same versions, and versions could pass 2^53 (two scenarios). | The jump was a fixed 2^40. | A restored table begins with an era, above the backup's versions unless those pass 3 × 2^49. |

A later trial found that a merge could expire a reader who was up to date. An idle parent moved its time on only every 10 s, and its busy neighbour's bound in bytes held less than that. A parent now does so four times a second.
A merged shard still has one floor, so a reader that lags on one parent expires if the other has dropped changes of that time.

## Eras or timelines

The plan was to have cursors name eras, as tokens do, since those do not grow with elections. But a disk's copy may end in a commit that the next leader abandons.
A reader passes that commit's time, the copy is put back, and the commit is made good. The reader has seen no lost change, and is within its era, yet it has missed one.
`model/cursors.pml` breaks with eras alone (`-DNO_TIMELINES`), and holds in 491,464 states with the leaders' timelines, which index shards use for the same purpose. Every era comes with a new leader, so those cover eras too.

**A wrong step.** When the floor no longer rose, a leader under which the feed was switched off and on went back into its old timeline, and took the old cursors. A scenario caught that. The model was written after it, and has it as `-DNO_NEW_NAME`.

## Deletes on a full disk

A backup never needed old records, so they are now kept only for a feed. For a table with a feed:

| Option | Why not, or why |
|---|---|
| Let a tombstone stand in for the old record | The delete would succeed, and free nothing for as long as the feed keeps it. |
| Drop the oldest changes to make room | A passing shortage would cost consumers and backups what they have yet to read. |
| **Refuse the delete, and name the remedy** | It loses nothing. To end or shorten the feed frees room, and is the operator's choice. |

## The reader

Its decisions were mixed with goroutines and timers, so only tests of real processes ran them. They are now `changefeed.Reader`, which the simulation drives too. Two bugs planted in it are caught by the 5th and the 6th schedule that has feeds.

A shard used to send one change even if that was larger than the reader's share, so a reader of 200 shards could hold 200 changes of a megabyte, uncharged.
The shard now only names the size, and such parts take turns within 2 MB. Shards and gateways charge what they hold.

## A failure that was the checker's

Seed 5192 reported a gap at a reader's very first change. The answer to its first call had been lost. By its second, 120 ms later, the table's bound of 1,000 bytes had dropped changes, so "the oldest" was rightly later than the empty table.
The history now marks such a reader as late, and the checker still wants every write after its start.
