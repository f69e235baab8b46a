# A copied directory may catch up, but never decides

**The problem.** Old backups that were started by mistake became the cluster, and denied 20 of 20 later records. A restore looked like a power cut,
and a power cut must recover unaided. [The rule for restores](restore-rule.md) had called that beyond any fix. That was wrong for copied *files*:
their bytes are the same, but the file system knows that they are other files.

**The rule** is in [the design](../../docs/restarts.md#a-copied-directory). `model/copies.pml` was written first, and breaks without each of its seven rules.

## How a copy shows

| Option | Verdict |
|---|---|
| One file that records its own inode and birth time | It stops copies into new directories. A restore in place keeps the inode, and passes. |
| A new file now and then, named in the Raft log | Not built. It needs an order between two writes, and a new field in the log, at which a node of data format 3 stops. |
| Empty files with their identity in their names | Not built. They cannot be damaged, but one can vanish between a copier's listing and its read, and the copy then has none. |
| **One name, replaced by a rename, inside `log/`** (chosen) | A backup's content describes a file that is gone. It is atomic, never missing, and goes back whenever the log does. |

We call it a *birthmark*, since "seal" and "anchor" each had a meaning already.

**What identifies a file.** A false alarm after a power cut would stop a whole cluster, so each field is used only where we trust it to last.

| Field | Used |
|---|---|
| Birth time | Wherever the kernel gives one, but on btrfs, where we were not sure that it outlasts a replay of the log |
| Inode, and file handle | On ext4, XFS, btrfs, ZFS, F2FS, NFS and tmpfs. The handle has the inode's generation, which matters since a freed number is soon used again. |
| The volume's serial number | On ext4 and btrfs. Others may derive it from the device's number. |
| Change time | Never. It was meant to stand in for a missing birth time, but a `chown` alters it just as a restore in place does. The handle stands in instead. |

`rsync` skips a file whose size and whole second are those of the backup, so no two birthmarks of a node share a second.

## A birthmark that is lost

At first a damaged or missing birthmark said nothing, so that neither a bad sector nor an upgrade would need an operator. [An independent test](../testing/attack-refusals.md#copies-that-become-the-cluster) then lost 68 of 80 records to copies without one.
Such a store now counts as a copy. Beside a majority that serves it catches up unaided. If the loss is found after a power cut of all nodes, they wait for `adopt`.
A second birthmark would spare that wait, and was not built.

Three kinds of store have none, and are given one as their node's own:

| Store | Why |
|---|---|
| Of data format 3 | 07279f2b may have written it. |
| Blank | It saves a view of format 4 before it has any other file, and may have crashed then. |
| Without any segment of its log | Its replicas count as damaged, and a lone node must still go on by `--accept-data-loss`. But its saved view is believed, though it could be a copy's. |

The birthmark used to be made after the log was opened, and a failure was only logged. A crash or a full disk could then have left a new log without one.
So it is now made first, and a node that cannot make its first one does not start.

## What a copy may not do

The first plan had only one rule: a replica on a copy does not go on while it is in doubt. That leaves this history. A node gives up the other two and takes writes.
Then it is started on an old copy, and the two return on their own disks. They are a majority, the copy tells them that nothing has happened, and they go on.
So a copy also answers no canvass until the live catalog has confirmed its view (`NO_SILENCE` in the model).

If the two were only stopped, they hold no canvass but [an inquiry](long-absence.md), which a copy does not answer either. That was not enough: the copy's *own* inquiry succeeded, and the two elected it.
Neither model has both rules. `TestACopyDoesNotVouchForAPairThatWasGivenUp` showed it, and such a copy now counts no absent node's vote.

That has a price. If most machines reboot, or are long absent, before one new copy has reached the catalog, all wait for `adopt`. The two histories look the same to them.
To keep that short, the birthmark has a middle state, which a copy enters as soon as it has saved a confirmed view. A power cut during the rest of its catching up needs no operator.

The model's first form did not break without the rule that such a copy still decides nothing. Its catalog was the shard itself, so no two copies could be in that state. It now has a catalog elsewhere.

## A copy beside a snapshot

A copy did not go on from doubt, but its answer let a snapshot do so, which takes itself for a rebooted disk. The copy then caught up from that and the third replica.
A write that only the two originals held was lost. `model/copy_and_snapshot.pml` was written before the fix, and shows this with `NO_LEAVING_OUT_COPIES`.

| Option | Verdict |
|---|---|
| **No replica in doubt counts a copy's answer** | Chosen in the end. It alone closes the whole hole. We had first rejected it, since a power cut while a copy catches up then needs an operator. |
| The rebooted disks must be a majority without the copies | It can stall after a power cut. The first of two rebooted disks goes on and is current, which leaves the second alone with the copy (`NO_PRESUMING`). |
| The same, and one that went on from doubt counts as rebooted until a leader adds to its log | Built first, and still in 4f2335ca. It lost the write if the third machine rebooted too (`NO_WAITING_AFTER_CUTS`). |

These two histories look the same to the three nodes:

1. A directory is moved, and the power fails before the copy has caught up.
2. Nodes A and B commit a write that C lacks. A is started on an old copy and B on an old snapshot, and C reboots.

We had taken that for a reason to go on. But nothing says that the first must serve unaided, and waiting saves the write in the second, since A's own disk still has it.
So a reboot or a power cut while a copy catches up makes its shards wait for `adopt`, which `status` offers. Two tests that forbade that wait now demand it.

## A backup of the last seconds

A running node renewed its birthmark only every 5 s. A backup from after the last renewal before a crash, restored over the same inodes, passed for the node's own disk. An independent test lost 18 of 43 records so.

| Option | Verdict |
|---|---|
| A renewal at every sync | Not built. Each commit would wait for three syncs instead of one. |
| After a crash, take a later change time for a restore | Not built. A `chown -R` looks the same, and Kubernetes may do one at each mount, so a power cut would need an operator. |
| Blocks reserved beyond a file's end, which a rewrite frees and a `chown` does not | Not built. It leans on each file system's habits, and a false alarm stops a cluster. |
| **A renewal whenever the birthmark has been opened, before the log confirms anything more** | Chosen. Only a birthmark that a backup has read needs replacing. `inotify` queues the event before the reader's `open` returns, so one `read` after each sync finds out. It can raise no false alarm. |

`model/copies.pml` already renewed at every write, and a renewal changed its state only after a backup. So it had checked this rule all along.

## What is left

- Four gaps were listed here, and have since been worked on: [a backup that the node cannot see](../bugs/bug-files-of-the-last-seconds.md), or during which it crashed; [the original of a move](../bugs/bug-directory-left-by-a-move.md);
  [a copy of format 3](../bugs/bug-copy-from-before-the-upgrade.md); and [a file system without birth times](../bugs/bug-copy-without-birth-times.md). Those entries reverse some of the verdicts above.
- **Block-exact snapshots.** We checked the argument, and it stands. Three nodes lose power at time T. In one history they then start. In the other their volumes were copied at T, they ran on, and the copies start.
  Every byte that they can read is the same, so the second goes on if the first does, and waiting brings no news. A clock does not help, since an outage can be as long.
  A counter in a TPM or a cloud's volume id would catch some cases, but would refuse a disk that moves to another machine, and miss a virtual machine that is rolled back whole.
  What holds is that an own disk which returns keeps its writes, and reports them: `TestAnOwnDiskKeepsItsWritesBesideSnapshotsThatWereStartedByMistake`.

## Checks

The unit tests also pass on an ext4 with 128-byte inodes, which has no birth times. No other file system was tried.
On processes, on ext4: real `rsync -a --delete`, the same with `--inplace`, and `cp -a backup/. dir/` each left three nodes refusing, and going on after `adopt`. A `chown -R` during a power cut needed nothing.
Directories of 07279f2b went to this release, back, and forward again, with a power cut at each step. The renewal's cost under load was not measured.

Tests that restore on purpose now adopt their copies, so they test what they did before.
