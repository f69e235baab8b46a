# Passing eras through a split

**The problem.** [Resharding](resharding-tables.md) was built beside [eras](../bugs/bug-05-tokens-after-a-restore.md), and knew nothing of them.
Put together, 7 of the first 60 schedules failed. Reading found more: a fenced parent could begin an era and move its last LSN, a child
forgot that its parent had yet to reconcile, and each child counted eras from nothing. At up to 2^49 for a first jump, some thirty
splits with a power cut between them would have passed 2^53. [The design](../../docs/design-splits.md#after-a-loss) has the rules that we kept.
Only those were built, so the others have reasons and no figures.

## Where the era begins

| Option | |
|---|---|
| The fenced parent begins it, as any shard does | A mere power cut then makes the children and the index shards disagree on where the parent ended, and every index is rebuilt. |
| Every child begins a random era, and reconciles | It is the simplest rule. But every cutover would hold clients until all index shards had answered, and every version would take eight bytes. |
| **The era is noted as due, and the child begins it** (kept) | One flag covers a power cut or a give-up behind the fence, a give-up before the child is filled, and a parent that had not reconciled. A calm split pays nothing. |

## Refusing, in place of going on

The first design let a child go on with half a copy: if its parent was given up whole, or by `give-up --shard` after an uneven restore.
With eras that needed a rule for each kind of row. It brought back records that tombstones hid, jumped by a fixed amount, could judge no
token of its parent, and had lost request ids that a later table of the name relies on. We deleted it, and the flag. A parent whose
children are unfilled now counts as any base shard does: its last copies are not given up, and its keys wait until a disk returns or
the table is dropped. The price is that three deaths within the moment of a cutover cost a range of keys that a child nearly had.

A fence used to be lifted if the catalog had lost the whole step. It no longer is, for the same reason.

## Deleting a parent

The first design kept a parent until its heirs answered at all. But a parent may go on from two old disks and be split, and the third
disk then has writes that no child has. So the question now carries the replica's last position, as a token would, and a refusal shelves it.
The replica waits closed. To leave it open in a new phase of the restart rule, as before, would have touched every case of that rule.

## What the model found, and what it missed

`model/reshard_eras.pml` was written before the code.

- With one restore it held, in 21,000 states. With two it broke. A parent loses its fence and the catalog its cutover, the parent takes a write, and a second restore
  brings a fence back. The catalog cuts over again onto the filled child, which never reconciles. So a repeated cutover makes an era due.
- **It missed two bugs that the simulation found,** in 3 of 500 schedules that end in a loss. Those came only once a disaster was aimed at the cutover (`restoreAroundCutover`).
  - The model took a shard's tokens for a set, and so assumed that a child could tell its own lost writes. But if a restore undoes the cutover, the parent's LSNs jump, and the same child
    starts again far beyond them. A token that named no era and a lower LSN passed. A child is now born in an era of its own. The model has that rule since, but only because we put it there.
  - The model has no leases. A child whose cutover was lost refused clients, but still renewed the leases of an index that had cut over, while its parent closed orders. A page showed one.
    Our first fix answered such a fetch without proof, and an index shard that waited for proof asked again without a pause (seed 230062). The fetch is now refused.

## Other bugs on the way

| Bug | How it showed | Held by |
|---|---|---|
| **A large index entry during a split stopped the node.** A commit that fills a batch of the change log stores it at once, and the dirty log noted that key. The next pull panicked, and replicas, which cut batches differently, differed. | One of 300 schedules that reshard often, by its checksums. | `TestAParentTakesLargeIndexEntriesWhileItIsCopied` |
| The new wait for heirs deleted a log in the middle of a compaction, since answers to reads overtake other work. | Three schedules panicked, among them 107112. | The simulation only |
| A demoted voter that was the last never went on, if the learner that was to replace it knew a newer group. Only a voter with a vote would fetch from a learner. It needs no resharding. | Two of 1,500 schedules that end in a loss. | `TestADemotedLastVoterGoesOnFromTheLearnerThatWasToReplaceIt`. No model has this case. |
| A child counted the rows behind tombstones as records. | The first test of tombstones in a split. | `TestARecordThatWasDeletedOnAFullDiskStaysDeletedInTheChildren` |
| A parent that had lost its fence served until it could log that again, which a lease can delay by seconds. | Reading. | `TestAParentThatHasLostItsSealAnswersNoClient` |
| A pull looked at its size after every eighth commit, and a merge logged the pulls of eight parents as one command. That could be 64 of the largest records. | Reading. | `TestAChildLogsLargeRecordsAFewAtATime` |
| Children filled full disks, and a replica on one kept the parents for ever, whose removal would have made room. | Reading. | `TestAStepThatFillsADiskIsCancelledAndWaitsForRoom`, `TestAChildsReplicaOnAFullDiskDoesNotKeepItsParents` |

Our first rule for full disks began no step while any disk was full. But a split onto new nodes is a way to relieve a full one. So the catalog asks placement where the children would go.
