# The catalog goes on without a few dark machines

**The rule for the canvass was withdrawn after 0.1.0,** because [it lost writes](../bugs/bug-restore-without-the-latest-node.md).

**The problem.** After a power cut the catalog's canvass waited for every listed node. On 300 processes of which three stayed dark, no call was served until an operator acted. Among 900 machines some are always dead.

**The rule** is in `catalog/agent/dark.go`: a canvass does without a tenth of the nodes, but never without a member of the catalog, once it has heard nothing new for 2 s.
`model/dark.pml` was written first.

## What it risks

It is the one place where we chose availability over a wait that could save a write. We had argued that every node which answers would have to be a block-exact snapshot.
Writing the model corrected that: a member of the catalog must be one, and so must every other node that answers *and had heard of the lost change*. No power cut, give-up or copied directory is enough.
A node that knows better and returns later is kept, as before.

## A catalog of five cannot do without a member

Four of five have every commit, even if one is a snapshot. But there are two histories without any snapshot:

1. The fifth machine died in the power cut.
2. It alone came back, with a few others. The operator gave the four up, and it took writes. Then those went dark, and the rest returned.

The nodes that run hold the same bytes in both (`-DSPARE_A_MEMBER` breaks). The model holds if a give-up must leave two members (`-DTWO_SURVIVORS`). That would end the recovery of a catalog from its last copy, to save one command in a rarer case. Not built.

## A machine that dies in the cut stops its own shards

Of the two survivors one may be a snapshot, and the dark machine may have the only other copy of a write. `status` names it, and one `give-up` ends that.

## Sign-ups

A unique index that has rebooted must catch up with every source, so one stalled shard of accounts stopped every sign-up.

| Option | Verdict |
|---|---|
| Leave a stalled source out | If the index's disks are snapshots, it would give away a value that the source's running replicas know to be taken. |
| Let the stalled replicas serve their change log | They cannot tell how much of their log is committed. |
| **Have them list the values that they may have given out since the checkpoint, and refuse only those** | Chosen. After a true power cut that is the sign-ups of the last moment. |

`model/testimony.pml` breaks without each of its four rules. If the source has trimmed its change log beyond the checkpoint, the index has really lost something, and waits as before.

Records whose unique values are on a stalled *index* shard are still withheld. Pages that show a record of a stalled shard still fail.
