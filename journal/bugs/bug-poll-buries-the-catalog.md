# The recovery poll of a large cluster buried the catalog's members

**Who found it.** A power cut of 900 nodes, after which [the catalog did not answer for 23 s](../speed/where-the-time-goes.md). No logs were kept, so we counted the poll's work instead.

**How we counted.** A test runs the real agents of 900 nodes, with five members and 450 shards. Each node has one core, on which a message takes 20 µs, a KiB 20 µs more, and a new link 2 ms.
Those costs are guesses. Some nodes are one version behind, as they are if the catalog has changed within a second of the cut. In that run a build had been under way.

| Nodes | Behind | Before | Whole copies | After | Whole copies |
|--:|--:|--:|--:|--:|--:|
| 300 | 0 | 2.1 s | 0 | 2.1 s | 0 |
| 900 | 0 | 2.7 s | 0 | 2.1 s | 0 |
| 900 | 90 | 8.8 s | 9,900, of 1.3 GB | 2.4 s | 90 |
| 900 | 890 | Not done after 30 s | 89,820, of 11 GB | 4.6 s | 1,780 |

**Cause.** Each member asked each node ten times a second until it had answered. A node that is behind answers with its version, and got the whole catalog for each such answer. While those copies queued, the
members asked again. That fits the 23 s, but does not prove that it was their cause.

**Fix.** In a cluster of over 60 nodes, one that is behind asks for a copy only as often as it asks for a confirmation: every 1.5 s among 900. A member repeats its questions at 2,000 a second at most.
Neither changes what counts as an answer, nor anything in a small cluster.

**Cost.** A node whose copy is lost on its way waits that long for the next.

**Not counted.** The next step, in which every node fetches the new era, and anything on real machines.

**Test.** `TestThePollOfALargeClusterDoesNotBuryTheCatalogsMembers`, which failed before.
