# A login in one hop

**The problem.** A login asked the email's index shard, which read the account at its base shard, which asked its followers. On 27 machines its median was 4.3 times a bare round trip.
Leader leases did little for it (0.94 ms against 1.00 on one machine), since a read by key may not use one.

**The options.**

| | Hops for a login | What a write to an account pays |
|---|---|---|
| Read at the base shard (b829bca; now `check_on_read`) | 4, the followers being asked meanwhile | nothing |
| The client remembers the account's shard | 2 for a repeat, plus that shard's round | nothing |
| The index shard passes the request on, and the base shard answers the client | 3, plus that shard's round | nothing |
| **The entry carries the record, under leave marks** (2c19266, chosen) | 2 | a mark, and the bytes twice |

The middle two were not built. Most logins come to a client that has never seen the email (64% in our runs of 30 s), and passing on needs every node to reach every client.

**The rule is that of pages.** An unmarked row under its source's lease is known to match, so an unmarked entry is known to be the record. It took no new message.
What is new is which writes mark: every one, since even a write that changes no field changes the version. A repair is the one change whose LSN is not its record's version, so it names that apart.

**The bound** is 4 KB. A larger record is read at its base shard, and its writes place no mark. We did not measure other bounds.

**What it gave.** On one machine, as medians of three runs in turn ([all runs](../results/round-trips.md)):

| ms, at 12,000 and 50,000 a second | With leases (08c7d5c) | One hop (2c19266) |
|---|--:|--:|
| A login's median | 0.94; 1.87 | 0.56; 0.97 |
| The slower lookup's p99 | 4.0; 7.0 | 2.9; 5.6 |
| CPU for an operation, µs | 647; 239 | 620; 233 |

On [27 machines](../results/round-trips.md#on-27-machines) a login's median is 1.2 to 1.3 times the bare round trip.

**What it costs.** An update of an account now waits for a round trip to the index, and a dead index shard holds such updates up for one lease. The benchmark's mix has no such update
but the change of an email, whose mark we now place beside its claim. So we timed them apart, with a throwaway program: 5,000 a second for 8 s on five nodes, three times in turn, on a busy machine.

| An update that keeps its email | Median, ms | p99, ms | CPU, µs |
|---|--:|--:|--:|
| The entry carries the record | 1.91, 2.08, 1.89 | 6.6, 9.2, 5.8 | 669, 728, 694 |
| `check_on_read` | 1.20, 1.20, 1.15 | 4.3, 3.7, 6.4 | 572, 605, 552 |

A table that is updated more often than it is looked up should use `check_on_read`.

**It also cost bytes, which we noticed late.** The change that carries a record was part of the base shard's command and of its change log, so a sign-up stored its record three times on each base replica.
The change now only says that it carries the record, and the feed adds it from the table as it sends (e269d4a). If the record has been written again by then, the change goes without one, and logins read the base shard until the later change has come.
Loading 500,000 accounts of 1 KB on one busy machine, once each, with the changes of [sync-cost](../storage/sync-cost.md) in between:

| | Raft logs, MB | Engines, MB | CPU, s | Accounts a second |
|---|--:|--:|--:|--:|
| Before | 4,973 | 3,716 | 196 | 21,600 |
| After | 3,437 | 2,046 | 137 | 28,800 |

We left the record in the index's own log and replicas. A copy that only the leader had would send every login to a base shard after each election.

**Followers.** In a cluster with more nodes than the index has shards, clients used to share logins among all replicas. A follower has no marks, so they now go to the leader, and a follower that
answers one names it. A follower still answers a hit while the leader is silent.

## How it was checked

**The model** (`model/login.pml`) has one value, and two records on two base shards. They take it, change, grow too large to be carried, are written again unchanged, and let it go.
Either side may change leaders. A lookup must return what was true at some instant of its call. The model leaves time to `lease.pml` and `leader.pml`, and assumes what they show.
It holds for three writes (914,664 states) and for four (11.2 million), and breaks without any one of ten rules. Three of those are easy to overlook, and the code had them right:
- A mark is kept though its entry does not exist yet, since an update can overtake the change that creates the entry.
- A change ends only the marks of its own attempt and earlier ones.
- A mark ends, and a lease begins, when the change is applied. A unique index does not show it when it arrives.

**The simulation** gained a writer that fights over one value, now and then with a record too large to carry, or the same record twice. A reader asks the moment that each write is acknowledged.
All these bugs were caught from the clients' history alone.

| Planted bug | A seed that caught it, at `37df465` |
|---|---|
| `update-not-marked` | 5 |
| `unchanged-record-not-sent` | 25 |
| `login-ignores-mark` | 2 |
| `login-without-source-lease` | 14 |
| `login-without-barrier` | 36, and one minute of chaos |
| `miss-without-barrier` | 18 |
| `mark-ends-on-arrival` | 5 |

The 5,000 schedules and the chaos runs of [leader-leases](../speed/leader-leases.md#how-it-was-checked) had no wrong login.
