# Small writes beside a tenant with large records

**The problem.** One tenant's puts of 390 KB took another's small writes from about a millisecond to tens. A node has one log and few links, and a small write waits
for every byte that is ahead of it there, on the leader and on a follower. A lane's fair shares do not help, since they divide only the lane's own time.

| Option | |
|---|---|
| A second log and second links for large entries | Not built. The disk is still shared, and one shard's entries would be in two logs. |
| One large write at a time on a node | Not built. A write to a dead shard keeps its turn until it times out, as [had happened before](bug-turns-at-a-dead-shard.md). |
| **Space an account's large writes out in time, while another tenant is writing** (`admission/large.go`, `host/large.go`) | Chosen. No write waits for another's end, and a tenant that is alone loses nothing. |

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

**What is left.** Two large writers still double a small write's median here. The rate is a constant, and does not follow the disk. Many accounts each get it. An update that makes a large
entry from a small request is not counted, and neither is a tenant whose shards this node only follows.
