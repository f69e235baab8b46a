# A write waited for the leases of two leaders

**How it showed.** [Seed 2730607](seeds-of-format-4.md). An index shard was down, and a base shard changed leaders while a close waited out that shard's lease.
The new leader knew nothing of its predecessor's grants, and waited 2.5 s again. The write's 4 s ran out.

| Option | |
|---|---|
| Put off a hand-over while a write waits | Not built. It does nothing for a crash, would hold up the stop of a node, and the next leader would still make its first close wait. |
| Pass the times on with the hand-over | Not built, since it too does nothing for a crash. |
| Have each follower note when it applied "no more grants" | Not built. Applying a command reads no clock. |
| **Log how long is left** | Chosen. The next leader counts that from its election, which is later than the proposal. |

A leader logs all its lapses in one command, at most twice a second, so a change of leaders adds at most that half second and the election.
The first draft had a command for each pair of shards. In an overload, where marks time out everywhere, that would have been up to 35,000 more commands a second.

**The price** is one commit before an index shard that has returned gets a lease again. A cluster at data format 3 logs no lapses.
Nor does a child inherit its parent's, so it still waits once.

**What holds it:** `model/lapse.pml`, which breaks without any of four rules; `scenarios/lapses_test.go`, which needs no seed; and two planted bugs.

**Seed 4007 then failed in the same way** (at 5664ba0f), with no change of leaders. The last try of a mark began just before the lease had been waited out, and ran its whole 500 ms.
A try now ends with the lease. The check is unchanged. It would also object to two writes that each wait for over a second within one lease, which the promise allows.
