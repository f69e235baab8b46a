# Splitting and merging base shards

**The problem.** A table's number of shards was fixed when it was made. Too few, and a replica grows until it takes hours to rebuild. Too many cost from the first day: 300 shards on nine machines took a fifth more CPU
than 18 ([packets](../speed/packets.md#one-raft-group-for-each-copyset)). [The design](../../docs/design-splits.md) has the rules. This page has the choices. Only the design that we kept was built, so the others have reasons and no figures.

The rules for restores and give-ups on this page were later replaced: see [eras through splits](eras-through-splits.md).

## How the rows get there

| Option | |
|---|---|
| **Split in place,** by a log entry on every replica, as CockroachDB does | It moves no data if a shard's keys are in the order of the split. Ours are in key order and split by hash, so each replica would copy half of its rows all the same. A merge first needs both shards on the same nodes. And a Raft group that is born with a state would be a new case for the restart rule, where most of our worst bugs have been. |
| Store rows in hash order, to allow that | Rising keys would lose their locality, and a create could no longer skip its read ([commit-path](../storage/commit-path.md)). The main job would pay for ever for a rare event. |
| **New shards copy and follow** (kept) | Children begin empty, so `replication` did not change by a line. Split and merge are one protocol, and the children are placed wherever there is room. The price is that every row crosses the network and a Raft log. |

## What the children follow

We had planned to make the change log a log of records first, and have splits read it. But a child needs more than records: results of requests, undo records, patches and the entries of local indexes.
It would have had to replay commits, and so to hold the exact base of each patch while its copy was still fuzzy.

So a parent logs only *which rows* a commit touched, and a pull reads them as they are by then. Nothing is replayed, a row that changes a thousand times between two pulls is sent once, and the copy needs to be consistent only at the end.
The keys are noted by wrapping the commit's space, so a new kind of row cannot be forgotten: it panics in the first test that splits. Local indexes were written at the same time on another branch, and needed one line.

**Pull, and not push.** With pushes a deposed leader's late batch must be told from a new one, and the parent must log each child's progress. A child that pulls logs its own progress with the rows, and has one pull under way.
A parent then knows nothing of its children, and a child that is restored from backups simply asks for more. The price is that each child of a split has the parent scanned, so a step has eight at most.

## The fence is a definition

We expected a drain: stop new attempts, wait for those under way, then log a fence. But a commit already applies only under the definition that it was worked out by, because of builds.
So logging the definition of the cutover is the fence, and attempts under way fail by a rule that was there. The one thing left to wait for is a hidden change, which a child would otherwise show too soon.

The cost is that every base shard logs each change to its table, and repeats the attempts that it had under way. Steps therefore go in waves, at most two a second, and a shard [puts off](resharding-indexes.md#what-lookups-feel) those that are not about it.

## The index shards

Their entries do not change, only whom they hear from. Our first plan dropped the parents' leases at the cutover, so that pages checked those rows until the children had answered. With two waves a second that would have been about one page in a hundred, which is the p99.
But to an index shard a child is just its parent's next leader, and a new leader honours the leases of the old. So they are inherited.

We kept the arrays by position, and splice them. A message for each source would read better, but the state is encoded at every commit to the engine, with hundreds of sources. Commands name their source by its id, since a position may have shifted when they apply.

Children do not go on with a build's scan. That would need receipts, tombstones and cursors to split and merge too, to save a wait that ends by itself.

## What the review found

The design was attacked and modelled while the code was being written. These were wrong in the first draft:

- A pull that is cut short has values from beyond its place in the dirty log. A parent that was set back to between the two would never have named those rows again. So a child keeps both positions.
- Each parent numbers its epochs in its own way, so a copied record could have said that it needed no undo record, and a retry would have got the wrong answer.
- A new era skips LSNs. In a fenced parent that moved its last position, and would have had every index rebuilt. In a child the start undid the skip, and reused versions.
- A catalog that loses its last entries could have unfenced a parent whose children had taken writes.
- A token of a parent no longer watched its record for moves between two rounds of checks, since those now come from a child.

## What the tests found

Someone who had not written the code then put it into the simulation and `chaos`, with faults aimed at each stage, and read it for what those never do.

| Bug | How it showed | Fix, and what holds it |
|---|---|---|
| **A saturated shard was never split.** | Three nodes on four cores, and writers without a pause: no step ended. See below. | `TestAChildOutrunsItsParentsWrites` |
| **A step could begin again for ever.** One that outgrew its dirty log was listed again under the same load, with the same bound. | A schedule with a short dirty log did not settle. | Each new beginning doubles the bound, six times at most. `TestAStepThatBeginsAgainHasMoreRoomInItsDirtyLog` |
| **Parents could go while a replica of a child was still unfilled.** The catalog counted healthy replicas, and one is healthy when it has *nearly* all entries. | The simulation. Were that replica left as the last copy, it would have nobody to pull from. | The leader reports who has the entry that ended the fill. Planted as `parents-go-before-copies`. |
| **An index shard could miss that a restored source had lost a change,** if that was pushed while a fetch was under way, and the answer went on in a new timeline. | The simulation. It needs no resharding. | It fetches again (`mayHaveForked`). |
| **A restored catalog could be older than a shard's log for good.** A backup had a log that had followed a move, and a saved copy of the catalog that lacked it. The shard then ignored its placement, and never handed over. | One of 1,200 schedules that end in a loss during a step. It needs no resharding, which only makes moves common. | The catalog gives such a placement a new version, and a table too (`overtakeLostVersions`). Seed 48612 showed it; no script holds it. |
| **A `give-up` could delete a whole table.** The catalog's last replica goes on from its own node's copy. If that node was down during a split, and those that knew were down during the give-up, the children were unlisted and so removed. | Reading. We had planned only a warning, but the word cannot be taken back. | It is refused while a node with replicas is silent, and waits until the newest copy has been passed on. `TestAGiveUpForgetsNoSplitThatANodeKnowsOf` |
| **A parent that lost every replica after its cutover held its children and the indexes for ever.** The catalog had a rule for that, which could never apply: a table's last copies are not given up. | Reading. | They are if other shards have the records, and the child goes on with its copy. That was [later taken out](eras-through-splits.md#refusing-in-place-of-going-on). |
| **A child that was restored to before it was filled refused for good,** once its parents were gone. | Known. | `give-up --shard`. A half-made copy can hold a patch of another time than its record, so it keeps only the records. That was later taken out too. |
| **`index verify` failed at a cutover.** | Known. | It walks spans of hashes, as a scan does. |
| **Sessions kept the tokens of old shards for ever.** | Known. | They keep one for each table, which has a page watch for moves. Python asks a node which, once in 32 new shards. We did not put that into each token, since a retry must get the very same one. |

### Keeping pace

The copy was background work, which a busy lane gives a twenty-fifth of its time. But to follow the dirty log is not optional, and neither is the scan: results are in the order of their times, so each write adds a row *ahead* of it.
Now each commit that a child follows adds three rows to what its scan owes. While it owes any, or the dirty log has more, it pulls without a pause, and the longer that lasts the larger its pulls, up to 2 MB.
A pull also goes through as many more rows as its step has children. Before that, an eight-way split took eight times the rounds, and one slow schedule did not settle in time.

One shard was split into eight and merged again, on three nodes that shared four cores with the writers. Each figure is from one run on a busy machine, which gave up after 35 s.

| Writers, record | Writes a second at first | Split and merge, before | After | Writes a second meanwhile | Slowest write |
|---|---|---|---|---|---|
| 256, 200 bytes | 19,500 | never | 16.2 s, 16.0 s | 11,000, 12,400 | 325 ms |
| 64, 10 KB | 3,600 | never | 15.4 s, 8.6 s | 2,300, 2,100 | 195 ms |
| 16, 390 KB | 170 | never | 5.9 s, 12.9 s | 140, 110 | 837 ms |

Pulls that took 2 MB at once, without growing, were no worse here (14.5 and 15.0 s, 9.7 and 7.0 s, 5.7 and 12.3 s). But their rows were bounded as before, and on a slow link a child stayed behind for good.

The last merge still never ended at first. A pull that passed its size said that there was more without looking, so eight parents were never all caught up in one round.
Nothing slows a parent's writes for its children, as the migration of virtual machines does. A child on a much slower machine than its parent would need that.

### Planted bugs

We planted 29. Twenty-one of them showed within 40 schedules of their kind. Three showed only once schedules were aimed at them: a drop just after a cutover that the parent has not heard of,
a record that moves while pages look for it with an old token, and a last copy that is left after the parents could have gone. Two more needed a longer hunt, or a mended patch.
The simulation has not caught three, which each take a restore at just the right moment, and a script in `scenarios/reshard_test.go` catches each of those:
a child that keeps rows which its parent has lost, a fence that is lifted when the catalog loses its cutover, and a unique index that ends its doubt without asking the children. Nor does it catch a dirty log that never grows any more, now that children keep pace. These four are not among the planted files, which leaves 25.

### Backups from both sides of a step

Say that every holder of a child is set back to before it was filled, and some other machine remembers that the step has ended. That machine's catalog is the newest, so all take it.
The child refused, so no answer was wrong. But each node then deleted its replica of the parent, which was the last copy of the records. A node that had only been away during the step would have done the same.
Nothing stopped those nodes from knowing better: the catalog's word was merely older than the restore.

We thought of having the catalog vouch for the children again, but its reports can be from before the restore too. So a replica of a removed shard asks the shards that now have its range, and is deleted once each has passed a barrier
(`replica/dormant.go`). That is one empty read for each child. Planted as `parent-deleted-beside-orphan`.

### A merge that waits for one parent

If a parent loses its majority just at the cutover, the others have fenced themselves, and nobody served their keys. The catalog cuts over only while every parent has all its replicas, so that takes two failures within about a second.
Their records cannot change while the child waits, and it has them all. So it now answers gets, logins and the checks of pages for them, after a barrier that shows that it has yet to begin (`base/earlyreads.go`).
`TestAMergeThatWaitsForOneParentAnswersReadsOfTheOthers`; planted as `child-reads-unfinished-copy`.

### Chaos after these

Three runs of 150 s, on five nodes that shared four cores, with `--rate 500`. Every promise held in each. They were made by the author of the last two changes.

| Seed | Commit | Flags | Calls | Faults |
|---|---|---|--:|--:|
| 730101 | `5a0db1e` | `--shards 30` | 107,127 | 27 |
| 730102 | `5a0db1e` | `--shards 30` | 124,140 | 31 |
| 730103 | `3c83420` | `--shards 10 --node-flags=--lanes=4,--split-load=2,--split-after=1s`; the catalog began 31 reshardings by itself, 10 of them of tables | 115,670 | 32 |

## What is left

- While a merge waits for one parent, writes to the other parents' keys wait too, and `status` names it. No order of fences avoids that, since whichever parent is first waits for the next.
  To lift a fence is not safe as things are: the silent parent may have logged its own and told an index shard, which has then cut over for both, and a reader of changes may have gone on to the child.
  It would be safe if the child's log alone decided a merge, and those waited for its word. That adds a round to every cutover, and we did not build it.
  [A model of it](merge-lift.pml) holds only without restores. A child that is set back to before its decision calls off a merge for which an index shard has cut over, and the parent then takes writes that the index never hears of.
  Today's lasting fence rules that out, so the design also needs a rule for a child that may have forgotten.
  [A second model](merge-lift-restored.pml) has that: such a child pulls every fence again, and calls nothing off by itself. It still broke over a call-off that was under way, until a pull voided those.
  It then holds, unless the parent that has lifted its fence is set back too: the child then serves without a write that indexes and backups have. That would need a further rule.
  So would the catalog, whose cutover nothing can take back. None of it is built.
- A dormant parent cannot fill its child again, and no command reads it. It is deleted when the operator gives the child's records up.
- One of 900 schedules that end in a loss fails (seed 735912). A parent is given up whole, and its child goes on with an unfinished copy, whose results count as expired. One of those had an id from a clock that was ahead,
  so a new id from a right clock is refused as too old, which the simulation forbids. No answer is wrong, and it ends within 15 s. The child cannot tell that id from one whose result it has dropped. We have left the check as it is.
- A session keeps the tokens of tables that have been dropped.
