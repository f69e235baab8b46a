# Freshness and leases without a call for each pair

**The problem.** Every index shard refreshed every source twice a second: 36,000 calls a second in the main job, idle or not, and 614,000 with 1,200 base and 256 index shards.
Each was a routed call with a barrier. Beyond 64 nodes, batching proxies let them share packets, but saved none of the work.

## The options

Only the last was built. The others were ruled out by argument.

| Option | Why not |
|---|---|
| One message for each pair of nodes | Fine on 27 nodes. At Quillmart's size nearly every pair of shards is a pair of nodes. |
| A node collects leases for a span, and sublets them with their age | No work for any pair. But a lease is granted to one term of one index shard, and depends on what was last pushed to it. A summary would need new rules for new leaders, lost pushes and restores, and clocks that are trusted twice. |
| The same, with a checksum of what was pushed | Pushes are always in flight under load, so the sums would seldom agree. |
| **An aggregator carries the same fetches, many to a call** | Chosen (dd4d2c1). |

A span is up to 128 sources, and its aggregator is the leader of the first. So it is found, and replaced, as any leader is. It gathers one call from each index shard for 75 ms, makes one call to each source,
and deals out the answers, without reading either. Each fetch still arrives after it was sent and is answered after a barrier, so no rule of `model/lease.pml` changes. A source that it fails to refresh is asked directly.
The batching proxies, the barrier for routine work and the forwarding of envelopes were deleted.

**This is not quite what was asked.** Each pair still costs some bytes and a decode at either end, twice a second. What has gone is the call, the barrier and the packet.

## What it gave

On 27 four-core machines with the main job's 380 shards ([every run](../results/packets.md)). The idle rows also owe much to [copysets](../cluster/copysets.md), which cut a node's heartbeats from 26 peers to two.

| | 7519856 | With aggregators |
|---|--:|--:|
| Calls a second from index shards, at 100,000 operations a second | 36,700 | 2,030, most of them for tokens |
| Idle: packets a second from the median node | 4,067 | 695 |
| Idle: a node's process, in percent of a core | 15 | 7.5 |

The idle rows are of 15 s just after loading, once each. **The price** is that the lag which a page reports is about 100 ms greater, and back-pressure reaches the sources that much later.

## What we had not foreseen

An answer comes by way of the aggregator, and so can overtake a push that is [waiting for company](../speed/packets.md) on the direct link. That looks like a lost push. So such an answer now waits for up to 150 ms, and proves nothing meanwhile.
