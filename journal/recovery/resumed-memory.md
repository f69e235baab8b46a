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
only grows within an incarnation. From data format 6 on, a node stores its partners' stamps with each probe of its disk, so
its own restart forgets at most the last second. A frame grows by 75 bytes.

## What is left

- The first frame of a peer that knows better stops the node, but the node does not wait for that frame. If it first meets a
  partner that is as far behind, the two are a majority. That is the same, to both, as a pause and the death of the third.
  A wait for the third after a partner's return would narrow this to a third that is slow or cut off. It is not built.
- A peer is no witness if the node took no frame from anybody between the snapshot and the last frame that this peer heard,
  and has since synced as much again. Such a node has acknowledged nothing new.
- No test resumes a real process's memory. The package's tests copy a detector, and the simulation sets back a marker and a disk.
