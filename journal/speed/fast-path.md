# Replication whose cost follows batches

**The problem.** With 300 base shards, a shard gets 400 writes a second even at Quillmart's peak, and a Raft entry carries 1.4 commands.
In profiles of nine nodes at 90,000 operations a second (a1792f8, 114 µs each), the Raft library and its driver took 15% of the CPU, without applying anything. That is 17 µs an operation, or 34 for an entry.
An entry took about ten steps and four `Ready`s on its three replicas. The library's third version allocates every message and every number in it, and copies each proposal by reflection.

**The roofline.** An entry needs one copy and checksum on each replica, two appends and two acknowledgements, and about six visits to a replica's memory. We put that at 3 to 4 µs an operation.

## One log for many shards, or groups in bulk

A table of three shards has one group for each leader, so it bounds what a shared log could gain. It overstates that, since it also has fewer pairs of base and index shards.
Three nodes on seven CPUs of a busy machine, one run of 5 s each, at a1792f8:

| Operations a second | 127 shards: µs; slowest write's p99, ms | 12 shards |
|--:|--:|--:|
| 4,000 | 424; 13 | 395; 16 |
| 10,000 | 248; 17 | 214; 17 |
| 30,000 | 118; 58 | 118; 36 |

So the bound is up to a seventh, and single runs there vary by about a tenth. [packets](packets.md) once found a fifth. We built no prototype, since that is no more than the library's own share, which can be had without these costs:

| | A log that a copyset's shards share | Groups, with a fast path |
|---|---|---|
| Moving a shard | A new protocol between two logs, like a split's: copy, follow, fence, cut over. Today it is a change of members. | As today |
| Splits | Children in other copysets are as today, but every snapshot and check must name a part of a group. | As today |
| Leaders | A hot shard cannot be led elsewhere without moving it. One group runs on one lane. | As today |
| Restarts and give-ups | Crash vectors, targets, lineages and eras are each of one group. A shard that changes groups would need all of them modelled again. | As today |
| The upgrade | Every shard's log must be ended and joined to another, with no way back, and the old path must stay for format 3. | None: the same bytes are sent and stored |

## Making groups cheap

| Option | |
|---|---|
| Trim the driver | The library itself was 8 of the 15 points, and most of the rest converts or drops its messages. |
| A Raft of our own, without garbage | Quick in every state, and it would end `forged.go`. But elections, log repair and joint groups would lose years of others' testing, to speed up code that seldom runs. |
| Put the library away while a group is steady, and make it anew afterwards | A follower can be made from its log. A leader can be only by forging an election. |
| **Handle the common case beside the library, and replay it in bulk** | Chosen. The library sees the same events, late and many at once, and checks each commit. |

The replay gives a leader's library empty entries in place of those that are already synced, since it would copy them and then drop the copies.
A follower applies when it replays, so it applies in bulk at no further cost, and no message announces a commit unless a shard has had no entry for 250 ms.
40ab17a had leaders repeat an old commit index for that. Followers would then also store an old one, and a gap in their log would cast doubt on more entries.

In profiles of three nodes at 30,000 a second, the same code then took about 5%, of which the replays were 0.7.

Then three nodes of seven CPUs ran on a 32-core machine, with 400,000 records and 5 s at each rate, three times in turn. Both builds are 9a7635c, one with `mayGoFast` made false.
The machine's host kept our CPUs waiting in the first run of each, and more so without the fast path.

| Operations a second | Without: µs | With | Without: slower lookup's p99, ms | With |
|--:|--:|--:|--:|--:|
| 12,000 | 528, 480, 455 | 443, 411, 393 | 5.2, 0.9, 0.9 | 1.4, 1.0, 0.9 |
| 30,000 | 304, 281, 272 | 256, 247, 233 | 3.4, 1.1, 1.0 | 1.4, 0.8, 0.7 |
| 100,000 | 146, 137, 131 | 122, 121, 117 | 16, 9.9, 8.0 | 7.9, 7.0, 5.9 |
| 150,000 | 114, 105, 101, and writes were refused | 92, 93, 88 | 62 to 1,032 | 299 to 573 |

At 150,000 the generator itself was that late.

**Not built.** A flat message for all of a peer's appends: encoding and decoding the envelopes is now about 1%, and it would need a second path for format 3.
Counters for each lane: they are about two contended additions an operation.

**How we know.** The library must arrive at the fast path's commit index, or the node stops. `fastpath`'s own test leaves the path at random moments, in groups of one to five with lost and repeated messages.
Planted bugs: `fast-ack-before-sync` and `fast-commit-without-followers`, which seeds 2 and 1 caught. `ack-before-sync` now concerns only the library's path, and took until seed 150.

**A mistake that reading found.** A leader that learns of a follower's restart drops its held acknowledgements, and then asks the library for its status. That leaves the fast path, which can add to the held ones. The order is now the other way round.
