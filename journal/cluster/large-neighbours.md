# Small writes beside a tenant with large records

**The problem.** One tenant's puts of 390 KB took another's small writes from about a millisecond to tens. A node has one log and few links, and a small write waits
for every byte that is ahead of it there, on the leader and on a follower. A lane's fair shares do not help, since they divide only the lane's own time.

| Option | |
|---|---|
| A second log and second links for large entries | Not built. The disk is still shared, and one shard's entries would be in two logs. |
| One large write at a time on a node | Not built at first, and [chosen later](#turns-in-place-of-a-rate). A write to a dead shard keeps its turn until it times out, as [had happened before](../bugs/bug-turns-at-a-dead-shard.md). |
| Space an account's large writes out in time, while another tenant is writing (1ed7a5ee) | Chosen at first. No write waits for another's end, and a tenant that is alone loses nothing. |

A tenant is an account's use of one table, so that two applications which share a key or an address are still told apart. Writes of 64 KB or more get 33 MB a second for each account at each leader's node,
for 2 s after another tenant's small write there. One that would wait for over a second is refused as `overloaded`.

**The measure.** Three nodes and a Go client shared ten CPUs of a busy machine, with two tables of six shards. One caller made small puts, 2 ms apart, for 3 s. Two runs each, in turn.

| Callers that put 390 KB | | Their puts a second | Small puts' median, ms | p99 |
|--:|---|--:|--:|--:|
| 0 | Before | | 1.9, 2.8 | 11, 11 |
| | After | | 2.1, 3.3 | 38, 13 |
| 2 | Before | 174, 164 | 5.3, 6.1 | 19, 21 |
| | After | 133, 99 | 5.2, 7.0 | 23, 52 |
| 16 | Before | 784, 615 | 10.7, 14.5 | 71, 74 |
| | After | 244, 230 | 5.8, 1.9 | 26, 17 |

No call failed. So many large writers now do about the harm of two, and pay for that with two thirds of their rate.

## Turns in place of a rate

A constant rate is too low for a quick disk and too high for a slow one, and many accounts each got it. So large writes now take turns (`admission/large.go`, `host/large.go`), with about 256 KB under way for the whole node.
What remained to choose was when a turn ends.

**The measure** is `ledgerline bench neighbour --duration 3s`, with 16 callers beside the mix at 1,000 operations a second, on 15 shards. Three nodes had two CPUs each, and others were using the same disk.
Each row is one run, and d99ddcd9 has all the variants. Alone, small writes had a median of 1.3 to 1.6 ms and a p99 of 5 to 12, and the large ones made 297 to 386 a second.

| | Large puts a second | Small writes' median, ms | p99 | Lookups' p99 |
|---|--:|--:|--:|--:|
| No rule | 412 | 23.4 | 100 | 20 |
| The constant rate | 132 | 4.7 | 26 | 5.7 |
| A turn ends with its answer, or after 100 ms | 315 | 8.3 | 40 | 4.5 |
| And a rest of half its length follows | 294 | 5.5 | 25 | 4.5 |
| **It ends with its answer or after 12 ms, but only once the log holds under 256 KB that is not synced** | 347 | 5.0 | 30 | 4.1 |

The last two are alike within the noise. We took the last since it also sees the large writes that other nodes lead, and since a distant or dead shard holds a turn for only 12 ms.
A turn of at most 12 ms without the look at the log failed when the disk was slow: in an earlier run the small writes' median was 15 ms.

On 32 cores of their own, in one run each:

| | Large puts a second: alone; beside | Small writes' median, ms | p99 | Lookups' p99 |
|---|--:|--:|--:|--:|
| The constant rate (1ed7a5ee) | 326; 229 | 1.0; 3.5 | 4.0; 15 | 1.7; 3.5 |
| **Turns** (7d3c2cc7) | 657; 531 | 0.9; 3.4 | 1.6; 16 | 0.5; 1.7 |

The rule does nothing to a tenant that is alone, so the first difference is from other changes, or from running first.

**A trap.** The benchmark at first put the same bytes again and again. Those are stored as empty patches, so it reported 3,000 large puts a second.

**What is left.** Small writes still take four times as long as when they are alone, and nothing but a second log and second links would end that. An update that makes a large entry from a small request
is not counted, and neither is a batch, or a tenant whose shards this node only follows.
