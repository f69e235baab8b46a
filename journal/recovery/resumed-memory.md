# Noticing a machine that was resumed from a snapshot

A snapshot with memory has the marker, which then vouches for the old disk. The node has forgotten writes that it
acknowledged, and can elect a replica that lacks them too. The simulation showed that loss.

| Option | Verdict |
|---|---|
| Watch for a jump of the clock | It may come after the vote, or never. |
| Number the heartbeats, and compare at the handshake | The resumed process counts on, and passes the number (`rollback.pml -DNO_COUNT_OF_TAKEN`). A detour has no handshake, and the simulation has no transport. |
| Draw a random number at each tick | A peer that hears the resumed process first overwrites the evidence. |
| Count the frames taken from each peer, and have every frame echo the highest count | Chosen. The count cannot rise without a check, and one check in the host covers links, side links and detours. |

The count lives in one process. For restarts on either side of the rollback, the stamp also has the log's position, which
only grows within an incarnation. That was not enough: a resumed run syncs on, and its successor then finds a log that is long enough.
So from data format 6 on, each probe of the disk stores the counts, and the stamp says how much of the count is stored. The
probe also stores the partners' stamps, so a witness's own restart forgets at most its last second. The model found one more
hole: the position of a lost later run was compared only while the echo named the present run. A frame grows by 103 bytes.

## Meeting the wrong partner first

The first frame of a peer that knows better stops the node. But it may first meet a partner that is as far behind.

| Option | Verdict |
|---|---|
| Wait for every partner before each vote | Every failover would wait for the dead leader. |
| The node waits when it sees a partner return | Its memory says that nobody has been away. And a resumed leader has by then sent entries under places that it has used before. |
| The partner, which has noticed a silence, sends a challenge and heeds no replica of the node until that is met | Chosen. A partner that has heard the node throughout is itself a witness, so a failover waits for nothing. |

A challenge is met by echoes of a stamp that was made after it came, since the snapshot may hold frames in its buffers
(`rollback_challenge.pml -DNO_FRESH_ECHO`). That takes two or three heartbeats after a start, a pause or a cut. Beside a dead partner it takes 2 s.
At first every peer was challenged. One that shares no shard never got the challenge, and a recovery waited for its answer for good.

## Snapshots from before a reboot

An echo of another incarnation was ignored, since "crash vectors order incarnations". They do, but only once they are exchanged, and the challenges held them up.
The witness took the resumed stamps for a new incarnation's, and its echo of those [met the challenge](../bugs/bug-snapshot-from-before-a-reboot.md).

| Option | Verdict |
|---|---|
| Compare the logs' positions across incarnations | A restored disk is behind for good, and would start again for ever. |
| The witness keeps the ids that it has seen replaced | It needs no clock, but misses a snapshot whose incarnation the witness never heard, as after a move. |
| A count on the disk, which rises with each incarnation | Every restored disk would be outranked, and start twice. |
| That count, or the time of day if that is higher | Nearly right. It failed `TestAnEmptiedReplicaSupersedesNobodyWhoseClockWasOnceAhead`: an abandoned disk had stored ranks from a clock that was ahead, and sent the one intact node into recovery. |
| The same, but a rank that was only stored shuts out just itself, and the lowest all below it | Chosen. A witness stores eight ranks of each partner. |
| Also forget the stored ranks above one that is admitted | It would spare one false alarm, after a frame that outlives two processes. `rollback_ranks.pml` found a loss: a restore under a slow clock erases the evidence. |

An original that wakes beside its running copy is now outranked before its replicas learn that they are superseded. It used to stand by then, so a node that has noticed
a rollback asks the witness where else it runs. A frame grows by another 24 bytes, which version 0.2.0 ignores.

A tester then started a copy beside a paused original and a dead third node, and stopped it again. The copy had recovered nothing, but its rank made the original forget its marker and wait for the dead node.
So a copy now sends no rank until one of its replicas takes part in Raft, and peers keep what they know of the original meanwhile (`TestACopyOutranksItsOriginalOnlyOnceItHasTakenPart`).
That alone did not mend it: the copy's first questions, which had just been let through the challenge, superseded the original as well. A copy's are held again.
That rule had [two holes](../bugs/bug-copy-started-twice.md), and is now in `rollback_ranks.pml`.

## Not waiting for the dead

Each challenge waited 2 s for a dead partner, and each stall of a second began that afresh. So [a sound majority served nothing](../bugs/bug-challenges-waited-for-the-dead.md).
A challenge does two things: it brings the challenger's own echo, and it waits for the others'. `rollback_silent.pml` shows when the second is needless.

| Option | Verdict |
|---|---|
| Wait only once for a partner that stays silent | The snapshot's memory says that too, and the partner may have come back since (`-DNO_BRIEFNESS`). |
| The challenged node leaves out the partners that it has demoted | It is the one whose memory is in doubt. And a challenge is of a node, so one shard with another group would hold up all. |
| The challenger heeds it in the shards where its own log makes it part of every majority | Chosen. A change that is logged and not yet applied ends that (`-DNO_PENDING_CHANGE`). |
| Any set of echoes that meets every majority | It would cover five replicas. But a dead voter may hold uncommitted entries whose places a resumed leader uses again, so each stall would need a new term. |
| After a silence of under 2 s, do not wait for a partner that has been silent for 3 s | Chosen as well, for planned stops, five replicas and the first ten seconds after a death. Had that partner come back, its own challenge would have outlasted the silence. |

We first missed that a demoted voter is still sent entries. A resumed leader would give their places to others in the same term, and the voter would keep the wrong ones
(`-DNO_COMMITTED_ONLY`). So it is now sent only what is committed. It needs no more, since it is promoted without catching up.

The second rule takes the two silences for mutual. If the partner heard the node all along, and was not heard, it sends no challenge. A loss then takes a snapshot of under 2 s, in which
that cut heals and another begins. The first rule believes the challenger's own log, so it fails if that was restored too, or its node was given up since. To wait in those cases is
to wait after every reboot beside a dead node, which left two reboots in turn stuck for good. docs/promises.md lists both.

Stalls of over 2 s, with under 2 s between them, still keep a node out of the shards in which a dead partner has its vote.
`TestLongStallsBesideADeadVoterStopOnlyTheirOwnWrites` is expected to fail.

## Asking the hypervisor

| Sign | Verdict |
|---|---|
| The ACPI generation id | Linux uses it to reseed its random numbers, and tells a program only by a line in the kernel's log. That takes privileges, and may come after the node's first frame. |
| The counter in the VMClock page, `/dev/vmclock0` | Chosen. It changes when a snapshot is loaded, and not at a live migration. Reading it is one load from memory, so every frame checks it. The marker keeps it for the next process. |

Where a node can read that counter, a resumed snapshot counts as a reboot, however young it is and whoever is in reach. So does a machine that was merely saved and loaded again.
It takes a recent kernel and a hypervisor that offers the counter, and the device is hidden from a service unless an operator shows it. So the limits below stand for most machines.
We had no such device: the layout is from the kernel's interface, and the tests use a file in its place. With such a file, two running processes and a stopped one each noticed.

## What is left

These look, to the nodes in reach, exactly like something after which a majority must serve.

| History | The same as |
|---|---|
| No node that has heard the machine since its snapshot answers within 2 s. | A pause, and the death of those nodes |
| A majority is resumed together, or the partner's clocks stood still meanwhile, so that it notices no silence. This lasts until a better node's first frame. | A third node whose frames are late, for which no write waits |

## A third node's check

A node that checks a row asks the leader for it and the followers for their terms. No frame of the leader reaches a follower in that, so the challenge held nothing up, and a resumed
leader's old row was confirmed. The question now names the leader, and a follower answers only if it would heed that node's next frame. Otherwise the caller asks the leader again after 25 ms, to make its own round.
Doubting every member instead would have needed no name, but would have cost those 25 ms whenever any follower returned.

## A snapshot that is under a second old

A is resumed, W has heard it since, and B has noticed no silence of a second. In the other history nothing is resumed, and W dies at the moment of the snapshot.
A and B exchange the same bytes in both (`TestAYoungSnapshotLooksLikeTheDeathOfItsWitness`), and in the second they must serve.

One wait does not help. The snapshot may be younger than the gap between two heartbeats, so a rollback may have come just before *any* decision that A and B make without W. Each write
and each read would have to wait its own 2 s for W, for as long as W is dead. So there must be a least silence, and only its length is a choice. It could be 0.5 s, below which a resting node's one late heartbeat
would count. We kept a second: each challenge beside a dead partner stops a majority for 2 s, stalls of half a second happen on busy hosts, and in that time a machine would have to run on, be stopped and be resumed.

A witness that restarts within a second of hearing A has stored nothing of it, and is then a node that has not heard A. Only a sync for each frame would change that. The same holds if the resumed node syncs as much again and restarts before it hears W.

No test resumes a real process's memory. The package's tests copy a detector, and the simulation sets back a marker and a disk.
