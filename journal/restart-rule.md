# The restart rule

**The problem.** Raft assumes that a disk remembers. A node that comes back with an old copy of its disk has forgotten
votes and entries, and cannot tell: the copy is perfectly valid. With the gate taken out, `model/restart.pml` loses an
acknowledged write in under twenty steps.

**The options.**

- *Rebuild under new ids whatever looks old.* The first design said this. It needs a working catalog and a majority
  without the old replica, at just the time when both may be missing, and it copies a whole shard for one lost entry.
- *Catch up in place* (chosen). Every start is treated as if the disk were old, so the rare path is the everyday path.
  The price is one new rule: a leader may still count on entries that the follower lost, and the library never lowers that
  count. Heartbeats therefore name the entry, and a follower that lacks it forces a new term.

The rule itself is in `docs/design.md`, section 2, and in `internal/replica/gate.go`. It was modelled before it was finished.

**What modelling found in the first version.** Each was first seen while writing the model down.

1. *A lost write.* The library commits on two followers' acknowledgements while the leader's own copy is unsynced. B sends x.
   A acknowledges it and returns with an old disk. C answers A's query, and only then gets x. B commits, crashes, loses x, and
   answers too. Nobody has reported x, and A and B elect a leader without it. Spin confirms it (`-DNO_LEADER_SYNC`). Now nothing
   counts as committed before its leader has synced it.
2. *Two leaders.* D has been promoted and knows it; B and C have the entry but do not know that it is committed. A votes for D,
   forgets, asks only B and C, and votes for C in the same term. Now the voters asked include those in unapplied entries.
   The model's voters are fixed, so this one is argued only.
3. *A witness could beat an objection.* A peer that was cut off vouches for a copy from the moment of the cut, a moment before a
   better informed peer objects. Now a vouch waits for objections.

**What holds,** with three voters, one disk that goes back to any earlier state, and further restarts of any node:

| Scope | States |
|---|---|
| 2 terms, 2 further restarts (so all three nodes may be at the gate together) | 6.6 million |
| 3 terms, 1 further restart | 18 million |
| with witnesses: 2 terms, 1 further restart | 36 million |

No acknowledged entry is lost, no term has two leaders, and (checked without witnesses) from every state somebody can win an
election once all are back. Each of 15 rules, taken out alone, breaks one of these. The least obvious: a reported entry that was
not yet synced can vanish, so a replica that asks only once may wait for ever for a log that nobody has.

**The window that witnesses leave.** A peer vouches for a disk that is as it last heard it. So a copy passes if it was taken after
the last generation that some running peer heard, and every peer that heard more is away when it is restored. That is a tenth
of a second or two in a healthy network. It is longer for a peer that was cut off: a cold copy, taken while the node was stopped and
the peer was losing touch, passes however long the node ran afterwards. That peer sees the same as if the other two had been down all
along, so no rule can close the window and still let a shard restart with one node gone. `-DNO_WINDOW` shows the failure.

**A wrong guess.** The first run with three terms reported a lost write. The model was wrong: it counted an old entry as committed
from its own term on, when it was committed only in a later one.
