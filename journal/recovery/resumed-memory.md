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
