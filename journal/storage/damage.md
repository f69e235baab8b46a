# Damaged disks

**The problem.** We had one answer to damage: stop, and tell the operator to empty the directory. An attack from outside showed it to be wrong twice.
Some damage was not noticed: Pebble takes a bad record in its MANIFEST for the end, went back to between two tables of a snapshot, and the replica
denied 432 of 600 records. And damage that was noticed cost far too much: one bit in a long-applied entry on each of two nodes, plus our advice, ended a cluster
of which every byte still had two good copies. The approach is that of Alagappan and others, "Protocol-Aware Recovery for Consensus-Based Storage" (FAST 2018).

## The Raft log

All of a node's replicas share a frame, so a bad one does not say whose records it held. The options were argued, not built:

| Option | Why not, or why |
|---|---|
| Cut the log at the first bad frame | Every replica loses all that follows, and two such nodes lose writes. |
| Correct one bit from the checksum | It mends a flipped bit, and no sector, truncation or missing segment. |
| A second copy of each record's identity, as in the paper | It costs bytes on every write, and our frames are often smaller than a sector, which would take both. |
| **Summarize every log once a second** | Nothing is added to a write. A summary has a log's bounds, last term, vote and meta, so it says what any earlier gap took, however large. |

The price is that damage after the last summaries leaves every replica of the node in doubt. They then recover like any damaged replica. Summaries stop two rounds after the last entry, and a planned stop writes one more.

An entry from before a gap may have been replaced in it. It stands if it was committed, or if the first entry after the gap has its term. A lost entry that is applied is forgotten.
The others are fetched, and the entries after them are kept meanwhile, out of Raft's sight. Any replica lends them if it has the next entry with the same term. That
needs no leader, which matters: two replicas with holes, and a third that was away, could not elect one.

A segment cannot tell a lost end from a torn write. The marker in the machine's memory can, but not after a reboot, and two such logs then lost acknowledged writes.

| Option | Why not, or why |
|---|---|
| Ask the third replica | It knows of no entry beyond its own log, and the case arises only when it was away. |
| Record the position with every frame | A second page for every sync, and it is still one frame behind. |
| Give each segment its full size at once | It shows a cut, but not a deleted or zeroed end. |
| **A file beside the log** | It gets the last segment's size whenever that changes, and the position once a second and at a stop. That is one more sync for each MiB while the log first grows, then one for each segment, and one a second that no write waits for. |

Only frames of the last second that are spoiled in place still look like an old disk.

## The engine

- *Half a snapshot.* One atomic ingest would have fixed Pebble's case. We store the applied position last instead, which holds for any engine that keeps a prefix.
- *The MANIFEST* is written twice. Going back is now harmless to answers, but Pebble also deletes every later table, so one bit would cost a node all its replicas.
  At first a MANIFEST that could not be opened counted as one without records, so a wrong owner or mode had a sound engine set aside and then deleted. Someone attacking from outside found that; our tests only ever changed contents.
  Now any refusal by the system stops the node and changes nothing. A salvage had the same flaw with tables, which the new test showed. Only a missing file, an I/O error or bad contents are damage.
- *A bad table.* Cutting the damaged range out in place needs no room, but destroys what may be a last copy, and leaves bad blocks that only a later compaction reads.
  We copy every space that can be read into a new engine, and set the old one aside. For 974 MiB in 32 spaces that took 3.9 and 4.4 s on a busy machine, with the files in the page cache, and 31 spaces survived.
  The node is down meanwhile. That first needed room for a second copy, so one bit stopped any node whose disk was half full. Each old table now goes as soon as all that it holds is copied.
- *While running.* A failed read can be anywhere in a replica's work, so the process replaces itself, and the start does the repair. There is then one path to test.

## Two damaged replicas

The restart rule lets no two damaged replicas vouch for each other. A replica that has lost only entries or state still knows where its log ended. If a sound
replica's log is as up to date as that, nothing can have been on the two alone, and they go on without an operator.

A damaged replica must not vouch for an old disk either, and any machine that has rebooted may have one.

| Option | Verdict |
|---|---|
| Wait only on evidence: an entry that the damaged one knew to be committed is in no log (last at 7519856) | It spared the operator after a loss of power that also harms a disk. But a log that has lost its end has lost the evidence too, and a commit index trails by up to a second. We wrote that down as an assumption, which was no fix. |
| The rebooted one does not count the damaged one's answer | Not enough: the damaged one counts the old disk's, becomes normal, and then vouches for it. |
| **Neither counts the other's, until some log reaches the lost end** (chosen) | It needs no commit index. It needs to know which disks cannot be old: those whose replica has been normal since the machine booted. |

The price is an operator, where a log loses entries that no other log has while a second machine of three reboots. No rule can do better, since the same three disks result if the second is an old copy.
The simulation now sets one log of `cutTwoLogs` back instead of cutting it, and catches the old rule (`lost-end-vouches`).

## What the tests found

The simulation now flips bits in, cuts and deletes the log's files, sets the engine back, drops spaces, and mixes logs, engines and views of different ages. `chaos` does the same to every kind of real file.

- In its first 500 schedules, a founder that had once been its shard's only voter lost its log, believed its old state, and elected itself. A damaged replica now never goes on as the only voter that it knows.
- A mended replica kept the lower commit index that its hole had given it, campaigned with a group two changes old, and became a second leader of its term (1 schedule in 1,000).
  The commit index is now restored up to the last change but one.
- Our first rule marked every replica that was created after any gap as damaged. Four of 1,000 schedules then waited for ever, on shards that had never held anything.
- A log that outlasts its state's term was drawn in only 1 of 200 schedules aimed at it, since a leader has two entries in flight and our records are small. The fault now adds the long unsent end that large writes leave.
- Keeping entries that a gap may have replaced was not caught by 600 schedules of damage. A fault now aims at the frame that replaces them, and seed 56 caught it.

**Since then,** [`extract` reads around a bad block](../bugs/bug-damaged-last-copies.md) of a shard's only replica, and [the log is no write's only copy for long](../bugs/bug-log-rots-unseen.md).
