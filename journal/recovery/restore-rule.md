# One rule for restores

**The problem.** A majority that has rebooted may be old copies, and may have handed its shard on since. The [restart rule](restart-rule.md) had it doubt its log, but not its group or its view. [The design](../../docs/restarts.md#two-histories) has the rule that we came to.

| Option | Verdict |
|---|---|
| Fresh ids, or refusing a stranger's votes | Both were tried, and writes were still lost. |
| Wait only for nodes that hold replicas | One that was away or given up may have been filled since. |
| Let the eras decide every fork ([the refused work](../code/refused-work.md)) | Intact nodes gave way to one old disk. |
| Fence connections, at their handshakes | The simulation does not run the transport, and an era may begin just after a handshake. |
| **Ask, name, count, keep, with the fence on each frame** (chosen) | It passes every history that we have. |

**Why a canvass binds.** A node that calls just as the catalog goes on could win some replicas over to its history while the others leave it. So the last round has all who have spoken heed nobody else.
A node that restarts before its era is saved [keeps to that for a while](../bugs/bug-restart-ends-a-binding.md), and its replica of the catalog canvasses again. The nodes may then be split between two histories, and wait for an operator.
At first a bound node took only an era that followed the very version that it had shown. But the log may have one change more, and the catalog then stayed without a leader (seed 2886 at b9c91ba).

## The price

- A power cut costs about 2.5 s more, also for one node and for `dev`.
- One listed node that stays dark then stops every shard, until it returns or is given up. It must be given up again after each power cut, until it is drained.
  The two histories: in one it has been dead throughout, and in the other it came back, took writes, and these disks are backups from before that. They hold the same bytes.
- A shard whose majority has rebooted cannot serve while the catalog is down.
- After a restore across a move, a shard [waits for each node that held it meanwhile](../bugs/bug-later-group-on-drained-nodes.md), even a drained one.
- A frame is 2 to 16 bytes longer. When an era begins, a node drops its peers' frames for a round trip.
- A new replica waits for its node to save the view, and a dropped one for a member's answer.

## What is left

- An operator who adopts an old backup and gives up the rest outranks the live cluster, unless that has begun an era since the backup.
- The writes that the smaller side of a fork takes before the two meet end in stores that are set aside.
- A cluster that has been started from old snapshots, even by mistake, goes on from those. Its own disks are stale afterwards, and their records are shelved.
  The two histories: the disks were destroyed and the restore was meant, or they were only out of reach. No node can tell, and to wait would be to refuse every restore. That holds only for block-exact snapshots: [copied files now show](copied-directories.md).
  A copy [does not start](../bugs/bug-backup-beside-its-original.md) beside an original that answers.
- A voter that the catalog has dropped asks every member when it reboots, even beside a current majority. That is more than it needs. `TestADroppedVoterDoesNotWaitForALearnerThatIsDown` is expected to fail.
- A forked disk counts stores that have been replaced since as its silent allies, and waits if that makes a tie. The two histories: they are gone, or they run behind a cut and have taken writes. `TestAnOldDiskGivesWayThoughItCountsAReplacedStore` is expected to fail.
  A trial let a tie go to the side whose catalog has a leader. That ended the wait, and the other tests of forks passed. But the node sees the same if its ally is only cut off from it, and it then sets aside
  a store with the later writes, which waiting would have kept in service. So it was undone.

## Tests that the rule changed

Someone who did not write them [checked these](../testing/checks.md).

| Test | Before | Now |
|---|---|---|
| `TestWhereNobodyCanVouchTheOperatorDecides` | A give-up outlasted the next power cut. | It demands the wait, the name in `status`, and every write after a second give-up. |
| `TestAnIndexThatIsAheadOfItsTableIsRebuilt` | Three nodes of four took writes while the index waited for the fourth. | It demands that all wait for the fourth, and keeps the index from its sources by a failpoint. Every account is rewritten. |
| The simulation's operator | | It also gives up a silent node that the catalog waits for, if most of that has rebooted, and may act after a disaster. |
| `former-group-is-not-revived`, `target-falls-when-its-entry-is-lost`, `give-up-drops-the-target-of-the-lost` | | The replica asks more of the others, or asks again. The scenarios' harness renews void answers, as a replica does. |
| The transport's test of forks, and a case of the detours' | They tested the transport's fence. | `TestOnlyHistoriesCrossAFork` and `TestADetourDoesNotGetRoundTheFilter` test the host's. |
