# Fewer allocations on the way in

**The problem.** [Collections](collections.md) make the writes' spikes, and they come as often as garbage fills the heap.

**The measure.** Three nodes of one lane, with a sixth of the shards, at 12,000 operations a second. We took the difference of two heap profiles that were 9 s apart, each after a collection.
At that rate groups are small, so an operation makes more garbage than the 33 allocations and 6.9 KB of a heavy load. Two runs each, in turn:

| | Allocations | Bytes | µs |
|---|--:|--:|--:|
| Before | 54.9, 53.6 | 8,798, 8,634 | 156, 186 |
| e187fb04 | 35.1, 36.1 | 7,212, 7,214 | 171, 171 |

The machine was too busy to show a gain in CPU. All of malloc was 6% of it. We did not run the changes apart, but a profile shows each site's share before:

| Site | Allocations | Bytes | Now |
|---|--:|--:|---|
| Decoding envelopes, mostly rounds | 15% | 6% | A round's envelope is used again, as Raft's are. Others are allocated with their parts. |
| The closures of `Submit` and of requests between shards | 8% | 1% | A submission is used again. A request that gets no answer has no closure. |
| A client's request, decoded and translated | 5% | 4% | The session keeps the outer message. The usual operations are allocated with the request. |
| The spelling of a digest | 2% | 4% | It is used again. |
| A queue that runs empty, such as a shard's barriers | 2% | under 1% | It keeps its array. This came after the runs above. |

**What is left,** in bytes:

| | Share | Why it stays |
|---|--:|---|
| Received frames | 19% | Entries, changes and records point into them for as long as any queue likes. Copying those out would make most of the same garbage. |
| The write buffers' slabs, and their runs | 19% | Snapshots and reads on other goroutines hold them, and only the collector knows for how long. |
| `shard.Request` | 6% | Timers and queues ask whether it has been answered, long after it has. |
| A leader's copy of each entry | 5% | The log keeps it until the followers have it. |

**The caches were a wrong guess again.** Of 212,000 live objects on a node with all 380 shards, the write buffers' runs were 13%, the pairs of shards 10%, and the caches of pages and records 9%.
The caches' rows and pages hold no pointers already.

**The CPU profile is flat.** The kernel has a third, and sending is half of that: about 9% to peers and 6% to clients, who get one write for a reply. A read takes one call, and none is wasted on finding the socket empty.
No function of ours has over 2% by itself. Making pages is 3 to 5%, and a merchant's rows change twice as often as they are listed, so we did not keep encoded pages. We did not change the Go client.

## On 32 cores, all void

cc5bc391 and 97d036ac, which also has [early refusals](early-refusals.md), ran in turn with default flags, for 12 s at each rate and without an audit. **All six runs are void:** their CPUs waited
for the host for 12 to 24% of the time that they used, and longer in two of the three runs after the change than in their pairs. No answer was wrong.

| Offered | µs before | µs after | Slowest write's p99 before, ms | After |
|--:|--:|--:|--:|--:|
| 12,000 | 702, 606, 592 | 624, 605, 605 | 25, 14, 14 | 17, 13, 15 |
| 100,000 | 153, 144, 147 | 142, 137, 141 | 191, 73, 65 | 73, 156, 161 |
| 150,000 | 112, 109, 112 | 110, 105, 107 | refused, 165, refused | 217, 251, 283 |

So an operation may be 3 or 4% cheaper at a heavy load, which is far from the goal of 80 µs. The tails show no gain, and at 100,000 two pairs of three were worse. They need a quiet host.

## A second look

At 8,000 operations a second, the list in bytes was as above. Two sites made many small objects, and are gone: a variable that closures captured in `newDelivery`, for each frame (9% of the objects), and Raft's status for each leader's tick (2%).
Frames could be used again if entries were copied out, but we reckon that saves only 7% of the bytes. Working out and applying writes are each about 6% of the CPU there, and no part of them over 1%.
