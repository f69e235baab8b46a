# Bringing 40ab17a over

[The work that CI refused](refused-work.md) had resharding, backups, the change feed, the data operations and DynamoDB's protocol. It was built on 9fffcf1, and main had since gained eras, tombstones, charged memory and other rules for restores.

## One merge, then slices

`git cherry-pick -n 40ab17a` conflicted in 187 files. Slice by slice was not tried, since about a third of the conflicted product files mix features.
Six workers resolved it in one tree, each in folders of their own. That took 27 minutes, some ten of them lost to outages of our tools. Of the first 60 schedules 7 then failed, and so did 18 other tests. Each feature's entry has what was mended afterwards.

| Left behind | Why |
|---|---|
| Its fix of forks, with the catalog's timelines, and the schedules and planted bugs for that | Main's rule passes scripts that this one fails. |
| Stubs in unique indexes | They misread every stored entry. |
| Its speed work in storage, memory and replication, with its figures in `bench/results` and `journal/bulk-work.md` | Each part needs a measurement of its own. `git show 40ab17a:PATH` has them, and the run on 900 machines in `journal/cluster/scale.md`. |
| `settleAmidWrites` | It loosened a check. |
| Sessions that forget former shards | Such a position may be the only evidence of a lost write. |

Two things merged without a conflict and were wrong. The record of format 3's messages was overwritten when its test was updated before format 4 had reached that tree; a checksum now pins it.
And the schedules that reshard often had the same seeds as those that return a later backup, so they moved from 21 to 23 in every 25.

## Python

40ab17a writes each call once, as a generator of steps that the blocking client and the one for asyncio both carry out. Main's later fixes were carried into that by hand, and batches got them too.

| Question | Chosen | Not chosen |
|---|---|---|
| `if_version=row.version` was no condition for a row of an ordinary index, whose version is `None`. So a cancelled order shipped. | `None` raises `Invalid`. The default is `ANY_VERSION`. | A special value in such rows would keep `if_version=None` working. But it breaks `row.version is None`, and turns back into `None` in a form or a queue. |
| A missing table | `NoTable` is a kind of `NotFound`. | 40ab17a made it a sibling. That breaks `except NotFound` around a drop, which 07279f2b documents. |
| A set | It comes back as the dict `{"$set": [...]}`, which also equals the set. | A real `set` changes what programs of 07279f2b read, and fails on `{"$set": {"a": 1}}`. |

## A status could stop the catalog's leader

The outside check found this in 2 of about 22 plans, and two tests of processes met it too. It came with the fix of `status --check`, and was never released.
A status keeps each roll call in which a shard was well, and edited the latest one's reports in place. If a shard gained a member between the roll call and the answer, the search met the nil that the edit had left.
It now edits a copy. `TestAStatusOutlivesAShardThatGainsAMemberAfterItsRollCall` panics without that.
