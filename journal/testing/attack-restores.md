# An attack on the rule for restores

Someone who wrote none of [the rule](../recovery/restore-rule.md) attacked its newest parts, from `ad1a9f0` on. The first question was whether an intact disk could be taken for stale, and emptied. It could, in four ways.
"Monday" is the backup that a shard was restored to, and "Tuesday" is one of the history that it thereby abandoned. The scripts ran real processes, and most ran once before a fix and once or twice after it.

## What broke

| Script | What happened | Cause | Outcome |
|---|---|---|---|
| `many_restarts` | One Tuesday disk returned beside two live nodes. Both emptied themselves, 30 of 30 new writes were gone, and `status` was healthy. | Its history had had more restarts than a group remembered, so it was excused for not knowing the live one. | Passes at `29162ab`. It now takes 256 restarts and 512 incarnations. |
| `emptied_condemns` | After a power cut one disk was intact, one Monday's and one Tuesday's. The intact one was emptied, with the same loss. | Tuesday's emptied Monday's, which then showed those restarts as its own, and could not be found stale in turn. | Passes at `29162ab`: the pair waits, and a give-up of Tuesday's node keeps every write. |
| `stranger_condemns` | A replica that only the abandoned history had had returned beside three live ones, with the same loss. | No restart named it, so it was never stale. | Passes at `29162ab`. |
| `swap_back` | A cluster started once from old snapshots, and then got its own volumes back, one at a time. Each was emptied, though no other disk had its writes. | A stale replica was rebuilt in place. | At `29162ab` they are shelved, and `extract` gave every record. |
| `equal_forks idle` | Of two sides of four nodes, each with a drained one that ran, one set all its stores aside. | All rivals were counted against only those of its own nodes that held replicas. | Passed on that fix just before `29162ab`. |
| `emptied_supersedes` | As the second, but the intact node was only paused. `status` advised giving it up, though it had the only good copy. Once that was its only advice. | An emptied replica kept the restarts of a disk that might itself be old, and refused the intact one by them. | The advice was still there at `29162ab`. Now only a current disk's restarts are kept, and it is gone. |
| An aimed simulation | The power failed again just after a restored shard's first election, and one machine came back on Tuesday's disk. Both intact replicas were emptied: in 8 of 8 runs at 20 ms, 3 of 8 at 100 ms, and none from 150 ms on. | The restart was not yet logged. | [Fixed](../bugs/bug-restart-logged-late.md). Nobody has attacked that fix. |

A random simulation restored three machines up to three times, and then put two disks from any of the backups beside an intact one. That one was emptied in 8 of 160 runs before the fixes, and in none of 700 with their sketch.
In 17 of those a live node still started again as after a reboot. In 6 the node of an old disk set its store aside, which the simulation had not been told to expect.

## What held

- Twelve power cuts and then forty reboots in a loop, of one, two or three machines under load, emptied nothing.
- Two intact replicas that started beside Tuesday's disk with 4, 12 or 30 MB to replay were not emptied.
- A fork of three nodes against three stopped both sides, and `status` named them. By the operating guide either side served again within 5 s, with all its writes.
- A disk of 40 shards that was stale twice, with 700 MB of writes and some reboots in between, kept its shelved copies, and its log was no larger than another node's.

## From reading only

- A shelved copy is never discarded. So a stale disk that is over half full cannot be rebuilt until an operator empties it.
- A fetch from a replica without a vote could stall if the asker ends in a term that the lender never had, and the lender's applied entry is compacted at the asker, or over 256 KB before the logs part. No loss follows. It is [mended](../bugs/bug-lender-misses-the-fork.md).
- A node that was drained while it was off does not know that. It could vouch for a revoked key to a node with an old disk, while the catalog is down.
- Nothing was found in `Deleted`, `LostBy`, `maybeAhead`, or the shelving of a majority that was given up.

Twins, discards, five replicas and damage to a replica's meta were read, and not run. Nor was anything run against API keys.

## A second attack

It began at `a8517e6`, and followed the fixes as they came. The attacker had written none of the code, but sketched several of the fixes.
Scripts on real processes ran once each. The rest was a random simulation, which crossed backups of uneven age with drains, five replicas, demotions,
full disks, index builds, drops, give-ups, wrong clocks and damage, and struck the canvass with kills, pauses and cuts. It is not in the repository; what it found has directed tests.

| What broke | How often | Outcome |
|---|---|---|
| Backups were started beside their running originals, fenced them, and went on without 30 of 30 writes | 3 scripts of 3 | [Fixed](../bugs/bug-backup-beside-its-original.md), but **not** if the originals are silent just as the copies start |
| A node that was given up beside restored disks deleted the only copy of their lost writes | 2 of 2 | [Fixed](../bugs/bug-given-up-beside-old-disks.md) |
| A damaged log was mended with the entries of an abandoned history | 7 seeds of 30 | [Fixed](../bugs/bug-mended-from-an-abandoned-history.md) |
| A later backup that no restart named was not found stale. Once it was elected, and an intact store was set aside. | 8 of 8 | [Fixed](../bugs/bug-later-backup-that-no-restart-names.md) |
| Backups from before and after several moves: an old group went on beside a later one, and lost what that had | 7 of 12 | [Fixed](../bugs/bug-old-group-beside-a-later-one.md) |
| The same, after the first fix, where the latest backup was a learner's | 2 of 8 | Fixed there too |
| An intact machine that had been drained while down returned with an abandoned history, and its shards never served again | 3 of 8 | [Fixed](../bugs/bug-intact-replica-of-an-abandoned-history.md) |
| After a restore in the middle of a move, shards stalled with every node up | about 1 seed in 100 | Fixed, [for unlisted replicas](../bugs/bug-unlisted-replicas-after-a-restore.md) and [deleted voters](../bugs/bug-deleted-voters-are-awaited.md) |
| A node that was bound by one canvass never answered the next | once | [Fixed](../bugs/bug-bound-node-misses-the-next-canvass.md) |

**What held.**
- Joint groups, in 4,300 seeds that struck each step of a move with an old disk, a give-up, a restore, or kills and pauses.
- The fixed rule, in 940 seeds at `2c1e1d71` that moved every replica between backups. One ended in the first wait below.
- Four random walks of 26 to 33 steps on real processes, at `055163a`.
- A revoked API key, beside a restored pair, and beside an old disk and a node that had been drained while frozen.
- Unique values through restores with other faults, in 160 seeds.

**What is left.**
- If every node of a shard is restored to before it had its replica, the shard waits for an operator. So does one of an index, which could be rebuilt, and the catalog, though every node has a view.
- An old disk of a fork counts a store that has since been replaced for its own side. Among three nodes it then never gives way, and must be stopped.
- From reading only: where a shard was restored and the catalog was not, the drained machine above is heeded until its first heartbeat.
- A few seeds that crossed restores with give-ups or damage lost what only a replica that was given up had, or so it seemed. Not all were traced to the end. A view that is set back alone could not be judged by the simulation.

## The changed tests, read a second time

| Change | Verdict |
|---|---|
| `sim/operator.go` | Accepted. It gives up a silent node only for a catalog most of whose voters have rebooted and not rejoined, and never a drained one. Any other such wait fails the schedule. |
| `rebooted` in `admit` | Accepted. That run never starts, so the next must recover as after a reboot. It excuses a wait only while the replica is still rejoining. |
| `writtenOff` in `applied` | Accepted. It leaves out only replicas whose give-up is in the backups, and which nobody may therefore ask. |
| `checker/pages.go` | Accepted. A page that stops early must say so, move its cursor on, and answer for every row up to it. Schedules with the usual limits allow none. Chaos does not check that a page had cause to stop. |
| `TestEveryPromiseHoldsUnderEveryKindOfFault` | Accepted. Its seed, length and faults are as before, and the new fault has a test of its own. The two are not mixed in CI. Its operator now also gives up an emptied disk for which a rebooted majority waits, as the rule demands. |

## A third attack

It began at `f66fd26`, and asked first whether the newest fixes do harm where nothing was restored. The attacker had written none of the code.

| What broke | How often | Cause |
|---|---|---|
| An admin gave a node up, and was revoked later. Another admin's give-up then reached the catalog's nodes only by a detour. Both set their stores aside, and the cluster was dead. | 1 of 1 | The new era named the account of the last word that had come directly. |
| The certificate of a rightful rescue was revoked before its era had begun. The last node set its store aside. | 1 of 1 | Its own catalog's answer passed for that of a working majority. |
| A revoked certificate was used at a node that was cut off. The majority set its stores aside, and 25 of 30 writes were denied. | 1 of 1 | Its holder had once given a node up, so each took the word for its own. |

All three came of [the fix for give-ups under revoked credentials](../bugs/bug-give-up-under-revoked-credentials.md), and ran on real processes.
The attacker sketched the mending. With it each of the three passed, and so did the first attack with a revoked key and with an old disk. Nobody else has attacked that.

Two more were staged in the simulation.
- **Only a shard was restored.** The drained machine of [the abandoned history](../bugs/bug-intact-replica-of-an-abandoned-history.md) returned while the catalog was slow, and restarts of the leader followed.
  In 11 seeds of 190 it was elected, gave a stale proof, or left the shard short of replicas. The first sketch had a current disk refuse another whose restart it had passed.
  That stranded an intact voter with no restore at all, in 4 seeds of 4: a restart was committed two terms late, as in figure 8 of the Raft paper, and the leader in between had a later entry.
  The second counts only what a current disk has committed. Of 100 seeds, 5 elected the abandoned replica without it, and none with it.
- **The same late restart, if that leader has rebooted.** Its intact replica is [taken for stale](../bugs/bug-later-backup-that-no-restart-names.md), shelved and rebuilt, in 4 seeds of 4.
  It takes a power cut, and then two leaders that each fail within a round trip of an entry. Nothing is lost, since the other has applied all that this one had committed. It is mended since, but for a disk that the last restart does not name.

**What held.**
- 1,020 random seeds with no restore, on three to seven machines: power cuts, drains, changes of the number of replicas, kills, pauses and cuts. Some of the last 700, which had both sketches, also gave a node up and let it return.
  No replica was shelved but on such a node, no operator was needed, and eras stayed few. On seven machines, shards that rebooted during a drain waited for no dead node that had no part in them.
- A rightful give-up of a majority whose cut healed at once, in 3 runs, and a node that returned after the key of its give-up was revoked, in one.

Incarnations that are numbered by the clock, `Deleted`, and the binding that runs out were read, and met only those seeds. The search for a backup's original was not attacked.

| Changed test | Verdict |
|---|---|
| `TestAShardOutlivesAZoneInTheMiddleOfAMove` | Accepted. It keeps its checks, and now also restarts the leader and demands a commit. It demands that only of the shard that it follows. |
| `spring` in `test/durability` | Accepted, by reading. A first wait without any acknowledged write now fails, where it was given a second. |
