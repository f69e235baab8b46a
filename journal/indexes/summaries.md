# Ten times the shards

**The problem.** [Aggregators](aggregators.md) had removed the call for each pair of a source and an index shard, but not the work. We had put that at 4 or 5 cores for 2,700 × 640 pairs, from a benchmark whose memory was all in the processor's cache.

Then we ran 1,350 × 160 pairs, which the catalog admits, on three nodes of two cores at 3,000 operations a second. **The cluster collapsed:** it answered 1,134 a second, and refused nearly every write.

    ledgerline bench sweep --order-shards 1350 --merchant-shards 160 --orders 30000 --accounts 30000 --rates 3000

The profile showed two causes. A pair's memory is cold at each refresh and each tick, at both ends. And once an aggregator was late, every pair made a call of its own, which kept it late.
The rule that spares a slow source for a second only lowers that to a call for each pair every 1.5 s.

## The options

Only the last was built. The other figures are estimates.

| Option | |
|---|---|
| Cheaper decoding, and checks made once a round | Perhaps half. The misses of the cache remain. |
| The same fetches in columns | The same, with a second protocol. |
| Longer leases | At most half, and writes would wait longer beside a dead index shard. |
| The aggregator remembers what each index shard has seen | It would hold state that safety depends on. |
| **One summary from each source, for all its quiet pairs** | The aggregator still keeps nothing. Each index shard checks by itself that a summary follows on from its last. |

An earlier look had given up because checkpoints grow with the product too. They now go in turn, 64 sources a round, so a change log of 2,700 sources is trimmed after about 40 s.
A source whose log passes a 32nd of its bound stops making summaries, which brings its checkpoints back to the old pace.

Whatever is irregular ends the source's whole epoch. A list of exceptions would cost less after a failed mark, but would need rules of its own for an index shard that misses it.
`model/summaries.pml` holds in 348,572 states, and breaks without any of five rules. At first it held without the rule of the same epoch, since it had no other index shard to begin one.

## What it gave

One run each, on ten CPUs of a busy machine. The summaries and the end of direct calls were not timed apart.

| Pairs, nodes | | Answered | Lookup p99, ms | Nodes' CPU |
|---|---|--:|--:|--:|
| 216,000 on 3 | before | 1,134 | failed | 4.8 cores |
| | after | 2,998 | 3.4 | 2.9 cores |
| 432,000 on 24, which shared eight CPUs | after | 3,000 | 20 | 6.3 cores |

In the last run, refreshes, aggregators, their barriers and checkpoints were about a tenth of the profile. The ticks and reports of 8,700 replicas were about a quarter, and those grow only with the shards.
We did not run 2,700 × 640 pairs, or 900 nodes.

**What still grows with the product:**
- Each summary is 24 bytes to each index shard, and a round is a call for each index shard and span. At 2,700 × 640 that would be 83 MB and 28,000 calls a second in the whole cluster. On 900 nodes each of those calls has packets of its own.
- A tick reads a byte for each source, a source looks at each index shard every 2 s, and an index replica saves all its checkpoints together.
- A new leader on either side makes a direct fetch for each of its pairs, and so does a whole cluster's start. So the catalog's limit on pairs stays.

**What it costs.** Indexes of up to 20,000 pairs, such as Quillmart's, are as they were: at the peak nearly all their pairs have changes anyway. In a larger one:
- A source renews the lease of a dead index shard until a mark fails. So its first close there waits 3 s, however long after the death it comes.
- The reported lag is a round longer after an epoch ends, and 300 ms longer while a source is down.
- The first page after a rest waits for an aggregator's 75 ms.

## A seed that failed

Seed 74 found pages with a lag of 10 s just after a rest. An answer had come during the rest and left a source quiet. Its epoch ended, so the round that woke the shard renewed nothing.
A shard now stirs every source as it wakes. Two of the four planted bugs escaped the first scenarios, whose three sources had all had their turn in full before the race began. They now have seven.
