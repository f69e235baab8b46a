# Hostile clients

**In short.** Every call is charged to an account, and an account may hold three times what is still free: of connections, of memory, and of a shard's places.
What takes time and holds nothing goes through a leaky bucket for each account. Under eight attacks no lookup of a bystander failed, and no node of 512 MiB took more than 310.
Our goal was that the bystander's p99 at most doubles. **It does not yet always hold**: under large pages it rose up to 2.4 times (8 to 10 before), and beside the widest table that is accepted 2.1 to 3.3 times (7 to 12 before). Under forged tokens it rose 1.0 to 1.6 times in eight runs, but 3.0 and 5.3 times in the two whose calm p99 was under 1 ms.

## The problem

A node had a dozen limits, each a count, and each with a test. Nobody had multiplied them: 4,096 streams of 8 MiB, 128 checks of 400 KB, 4,096 shards by 4,096.
And each was for a connection or for the whole node, so one caller could reach it for everybody. From outside, a stranger took a 512 MiB node to 2 GiB in 4 s,
100 `full` queries took it to 4 GB, and 35 abandoned queries shut its HTTP port for a minute.

## Sharing

| Option | |
|---|---|
| A fixed part for each key | One application with one key is the usual case, and would get a fraction of its node. Not built. |
| Quotas that the operator sets | They are wrong until the first incident. Not built. |
| Fair queues on the lanes | They would bound latency too, but cost every lookup, and bound no memory. Not built. |
| **A threshold that follows what is free** (`quota`) | One comparison, no state for an idle account, and the same for all three resources. One account gets 3/4, and two greedy ones 3/7 each. Kept. It replaced six limits. |

A lane that sheds load also spares an account that holds under a quarter of the mean.

**Memory is reserved when its size is known, and before it is used.** A framed message is screened by its length, and skipped if there is no room. gRPC's `RecvMsg` buffers a whole message before
it tells the size, so we read the five bytes of the header from the stream under it. That interface is not promised; the other way was to parse HTTP/2 a second time. A stream's window went from 16 MiB to 64 KiB.
A reply is charged until the kernel has it. Calls by HTTP or plain gRPC go through the node's own client, so each names its account, and a hang-up becomes a `cancel`.
We first charged a large reply both to its caller and to that shared connection. A test showed that a greedy caller then used up the connection's share along with its own.

**A page does not know how large its records are.** It reserves 2 KB for each row that it checks, and a source that has more says so instead of sending it. The page then begins again with fewer rows in a round.
So records of over 2 KB cost a round trip more. An estimate kept for the shard would spare that, but one merchant's large records would then slow every other's pages.

## Strangers

The old listeners stopped accepting when they were full, which is a lockout. Now a connection without credentials has 10 s and 128 KiB, and when there are too many, the oldest
from the heaviest address goes. We thought of giving each a moment's grace first. But waiting for that fills the kernel's queue, in which nobody can be told apart.
One address's handshakes take turns, so that they use one core. It is by address because a peer must not queue behind a flood.

## Tokens

Only a confirmed leader knows that an LSN has not been reached, and only for queries that came before it was asked. The index shard numbers its fetches for that: by the clock, a fetch and a query
of the same instant have no order. Before, a fetch that fell short also paused its source for 20 ms, so a forged token delayed real ones. Now only an unconfirmed one does.

## Shards

Measured on one idle node with `--memory 512MiB --cores 2`:

| Table's shards, index's | Peak memory, MiB | CPU | p99 of a get from another table | Now |
|---|--:|--:|--:|---|
| 4, none | 43 | 11% | 1.1 ms | |
| 720, none | 223 | 12% | 5.2 | accepted |
| 4,096, none | 3,750 | 21% | 1.9 | refused |
| 300, 112 | 264 and 281 | 44 and 52% | 22 and 36 | accepted |
| 512, 256 | 469 | 141% | 100 | refused |

We had expected the pairs to be the trouble. But shards alone cost as their square too, since every replica keeps its table's list of them. The costs in `catalog/capacity.go` are fitted to these rows, roughly.
The standard layout has to fit one node, so **an admin may still make a schema that slows a small cluster tenfold**. It cannot stop it.

## What a bystander sees

`go test ./test/hostile -run '^$' -bench . -benchtime 3x`: three nodes with TLS, and 1,000 logins and pages a second, for 9 s in calm and 9 s under attack, by turns.
Each cell is the p99 in ms, calm and then attacked. Other work kept the machine's 32 cores at a load of 14 to 50, so the calm figures differ as much as some ratios. The first column is of 3 s each.

| Attack | Shares and the bucket | With turns | **Final** | Peak MiB |
|---|--:|--:|--:|--:|
| Strangers send messages without end | 5.0, 4.6 | 2.1, 3.3 | 3.0, 2.4 | 176 |
| Strangers hold 900 connections | 3.9, 261 | 1.0, 3.0 | 2.1, 2.2 | 181 |
| A key sends messages without end | 3.1, 19 | 1.3, 3.1 | 2.1, 1.9 | 179 |
| A key without rights sends costly messages | 4.0, 5.5 | 0.8, 1.9 | 1.1, 0.8 | 183 |
| Forged tokens, as fast as they are read | 4.5, 21 | 0.7, 1.8 | 0.8, 0.8 | 180 |
| Queries of 2 MB, abandoned | 5.6, 6.5 | 0.7, 4.0 | 1.8, **4.3** | 186 |
| 100 readers of full pages of 400 KB records | 4.9, 236 | 0.6, 5.5 | 0.7, **5.4** | 308 |
| An admin asks for 1,024 shards | 3.3, 4.1 | 1.5, 1.2 | 2.1, 1.5 | 177 |

- **With turns:** handshakes take turns, and so do a shard's large pages (from 78 ms to 17, on a busier machine). Large pages are throttled while another key uses the node (from 236 to 78).
  A session that has had to wait is read slowly for a while. The attackers also start a millisecond apart from then on, since they share a process with the bystander; we do not know how much of the 261 was that.
- **Final:** 1,000 refusals a second instead of 5,000, and a large lookup waits before its work. Another run at that rate gave 1.0 and 2.9 for forged tokens.
- A page of 2.4 MB takes milliseconds on each node that it passes, so a p99 near 1 ms leaves room for a few a second. We would not hold an honest reader to that.

**The ordinary path** gained a few uncontended locks and allocations. With the standard mix at 10,000 a second the nodes took 247 and 263 µs for an operation before, and 250 and 262 after.
Offered 80,000, three nodes of 256 MiB answered 56,000 to 65,000 before and 55,000 to 69,000 after, in five runs each.

## Where the bystander waited

In the runs above the shop shared a process with the attackers, and all shared the CPUs. Now it has its own, and the shop, the attackers and each node keep to two CPUs.
A hundred attackers also start at once again. To find the waits, we logged each stretch of over 0.4 ms in which a lane or the loop gave lookups no chance.

Each cell is the p99 in ms, calm and then attacked, of one run of 9 s each. Other work kept the machine at a load of 50 to 80, and the benchmark had a raised priority and a time slice of 0.3 ms.
On a quiet machine the calm p99 is about 0.8 ms, so the ratios there may be worse.

| Attack | Before | After |
|---|---|---|
| Queries of 2 MB, abandoned | 2.0, 2.0; 1.8, 2.0; 1.5, 1.9 | 1.5, 1.9; 1.4, 1.8; 1.4, 1.6 |
| 100 readers of full pages | 1.1, 10.9; 1.2, 12.8; 1.7, 13.4 | 1.4, 2.4; **1.2, 2.7**; 1.8, 2.7 |
| A table of 300 shards with an index of 112 | 1.7, 11.4; 1.6, 15.7; 1.2, 13.6 | **1.9, 3.9; 1.5, 4.0; 1.3, 4.3** |
| Forged tokens, at a load of 100 to 150 | not measured | **1.0, 3.1; 0.8, 1.7; 0.9, 2.7**; 0.7, 1.3 |

One run of each of the other five attacks gave ratios of 0.7 to 1.4.

**Large pages.** We had believed that the throttle held them to 50 MB a second. But it waits after the work, and for 2 s at most, so 100 readers get 50 pages a second whatever those cost.
Three steps, with the attacked p99 of one short run after each, against a calm of 0.7 to 0.9:

1. The index shard rests after each of an account's large pages for 24 times as long as it took, as background work does, but only while the lane serves another account (3.4 and 3.7).
   Each account has its own queue, or a bystander's one large page would wait for a hundred rests. A page like one that is queued joins it without asking its sources.
2. Meanwhile a round fetches 256 KB or one record, instead of 2 MB, so that no link or lane has several records in a row (2.4).
3. A large frame borrows its buffer (1.7).

The price is that such a reader gets a few pages of 2 MB a second from a shard on a shared node. Alone on it, it is not held back. Of the slow lookups that remain, a third come as the hundred readers connect.

**Abandoned queries** held up no lane. We take the cost to be the CPU and the garbage of reading and decoding 2 MB, which came before the wait. Now the wait comes first, and a call that has had the longest wait is refused.
The runs above cannot tell before from after. One more run before gave 1.0 and 3.2.

**The wide table.** All its 33,600 refreshes wait for ReadIndex rounds, and a round's answer is an urgent event, which cannot yield. One frame of answers kept a lane for up to 25 ms.
Routine work now goes on in an ordinary event, and the stretches of over 0.4 ms fell from 410 to 130 ms in 3 s on three nodes. What remains is decoding the frames on the loop, and a collection of 15 to 30 ms every second or two.

## Forged tokens, and the first moment of large pages

**Forged tokens.** We expected the fetches and barriers at the source to be the cost. They were not: it was our own pacing. A session at its limit was paused and resumed about once a millisecond,
and each time takes a timer, two changes to the poller and the waking of threads. The profile was half system calls and a third Go's scheduler. Three rounds of 3 s for each row, at a load of 45 to 75:

| Option | CPU of the index shard's node in a round, s (calm: 0.3 to 0.4) | Bystander's p90, ms (calm: 0.4 to 0.5) | |
|---|--:|--:|---|
| Before | 0.78 to 0.93 | 0.64 to 0.86 | |
| After a refuted token, the account's tokens cause no fetch for 50 ms | 0.79 to 0.82 | 1.07 to 1.32 | It spared only the source. Dropped. |
| A shard's refusal costs 20 ms, not 1 | 0.39 to 0.48 | 0.42 to 0.48 | The best figures. But 50 bad tokens or cursors a second, passed on from an application's users, would stall all its lookups. Dropped. |
| **The same 1,000 refusals a second, with pauses of 16 ms** | 0.42 to 0.50 | 0.48 to 0.55 | Kept. A slow session that sends under 2,000 requests a second now waits only for what it owes. |

**Large pages.** With a hundred readers starting at once, the worst lookup of the first 50 ms took 9 to 24 ms. We had blamed the handshakes, but those alone gave 4 to 10, and the readers on open connections 17 to 35.
Before any page was known to be large, each had every source load a record of 400 KB, only to learn its size. A source's leader now remembers the last such record's size until it is written (`base/oversize.go`). That gave 6 to 8 ms.

The benchmark's p99 in ms, calm and then attacked, in the order of the runs. Before and after ran by turns, or side by side on other CPUs. The load was 30 to 75, the priority ordinary, and no lookup failed.

| Attack | Before | After |
|---|---|---|
| Forged tokens | 3.6, 5.0; **2.0, 4.6**; 3.5, 4.3; 3.6, 5.0; 8.4, 7.5; 2.5, 4.3; 2.8, 4.7; 2.8, 5.0; 3.0, 4.7; **1.0, 4.9** | 2.9, 4.0; 3.6, 4.7; 4.2, 4.2; 2.3, 3.8; **0.8, 4.4**; 2.9, 4.2; 2.8, 3.9; 3.0, 3.9; 2.8, 3.5; **0.9, 2.7** |
| 100 readers of full pages | 2.3, 4.0; 2.6, 4.6; 3.2, 5.4; 1.4, 2.8; **1.1, 2.5** | 3.9, 4.5; 19.9, 5.2; 0.9, 1.5; **0.8, 1.8**; 2.7, 3.3 |

A calm p99 of 3 ms is other work on the machine, and flatters the ratio. So these runs show less cost, but not that the goal is met.

## What is left

- A new session is read at full speed until its first refusals come back, so a flood seems to begin with about a thousand forged tokens at once. We suspect that, and the batches of 32, for what remains.
- Forged tokens by HTTP or plain gRPC wait one by one. With 1,500 and 2,700 open at once no call of a bystander failed, its p99 stayed under 21 ms, and no node of 256 MiB took over 163.
- Valid lookups, gets and scans [share a lane's time by account](../bugs/bug-costly-reads-keep-the-lane.md), so a bystander waits a few milliseconds at each hop. A flood that is refused still takes the node's loop:
  under 100 keys with 300 gets open each, the flooded shard's leader moved, and 4 of a bystander's 4,067 calls failed.
- Many keys, or many addresses, leave each [an equal share](../bugs/bug-a-few-keys-take-everything.md), which may be too little for a large call. A flood from the caller's own address can evict it in mid-handshake.
- A cancel between nodes is sent once. If it is lost, that shard's work runs to its deadline, a minute at most. It stays charged to its account, in places, memory and time, so the caller gains nothing over not cancelling.
