# Consistency checks: replicas compare checksums of their state

**The problem.** Raft makes the logs equal, and says nothing about what the replicas make of them. One flipped bit left a replica with half a snapshot.
As leader it denied 432 of 600 records, and `status` saw nothing. Our audits read every shard at its leader, so a follower could be wrong for a whole fault run and pass.

**What we built** is what CockroachDB and etcd do. A logged command has every replica take a snapshot of the engine and hash it. The leader gathers the checksums, the majority
of the voters decides, and the verdict is logged. A replica that applies a verdict against itself gives up its state and is rebuilt under its own id. `replica/consistency.go` has the rule.

## The choices

| Choice | Instead of | Why |
|---|---|---|
| One span of keys for each command, with the cursor in replicated state | A whole shard under one snapshot | Under load a lane hashes about 5 MB/s, so a shard of 10 GB takes over half an hour. All of a node's shards share one engine, which keeps every deleted key that a snapshot can see, and "open orders" has to step over those. A change of leader would also start it again. |
| Reading the state | A running hash, kept up by each write | That costs every write a read of the old value, and shows only what was written, not what the disk has now. |
| The verdict is logged | A message to the odd replica | It cannot be lost, and the findings outlast restarts and leaders. That is how a fault run's audit learns of a difference that was mended minutes ago. |
| The majority decides | The leader is right | The replica of the first paragraph was the leader. With no majority nobody is rebuilt: each copy may be the only good one. The shard then [refuses requests](../bugs/bug-no-checksums-agree.md). |
| Rebuilding under the same id, behind the gate | The catalog removes the replica and adds another | It needs no catalog, which may itself be the odd shard, and no spare node. The price is one election, since a leader never lowers its count of what a follower has. |
| xxHash, 64 bits | SHA-256 | Nodes do not lie, so only accidents have to be told apart. |

The cursor passes a span only when every voter has agreed on it. So a repair is checked at once, and `status` names the replica until that is done.

## Were the replicas alike?

Not byte for byte. A base shard stores its change log in runs, and ends a run whenever that replica happens to save. So the keys differ, so does the part of the first run
that is already trimmed, and so does `log_start`. Ending runs at fixed LSNs would have had each save write the open run again. Runs are only layout, so the checksum
takes the changes after the trim point, in order, and leaves `log_start` out. A span never ends inside the change log.

We expected to find more, in the index's caches and in `Vacant`. We did not: 4,300 schedules compared 48,000 shards from end to end, and only those that a fault had altered differed.

## What it costs

Three nodes of two cores and one lane, with 700,000 records: 300 MB on each. The machine was shared and overloaded (32 cores, a load of 33 to 40), so the tails say little.

| | |
|---|---|
| `replicas verify` with no clients | 1.4, 1.7 and 2.1 s, and 2.8 to 6.5 s of CPU for the 900 MB |
| The same under the mix at 4,000 a second | 4 to 5 MB/s for each lane, or about 400 GB a day. Routine checks also rest a second between spans. |
| An idle shard | Two log entries a day, and a look at the clock at each tick |
| A request | One more comparison |

Six runs of `bench steady --rate 4000 --duration 12s`, in turn without checks and with `replicas verify` in a loop:

| | Login p50, ms | Login p99, ms | CPU for each operation, µs |
|---|---|---|---|
| Without | 0.72, 0.70, 0.77 | 4.2, 5.0, 5.3 | 470, 443, 428 |
| With | 0.65, 0.72, 0.75 | 1.4, 4.5, 4.5 | 450, 468, 513 |

An earlier six gave p99s of 9.0, 1.3 and 5.3 without, and 4.2, 2.5 and 3.3 with. So any effect is below this noise. It has not been measured on a quiet machine,
nor with data larger than memory, where the scan also goes through the block cache.

Hashing is the lane's background work, as a backfill is: a step of 64 KB off the lane, and then 24 times as long a rest while there are clients.

## Where we were wrong

- **Spans of a fixed 16 MB.** With 15 shards checked at once under load, only 11 MB were finished in 13 s, so on a slower disk all of them would have timed out.
  A leader now starts at 256 KB, and sizes its spans to take about 4 s.
- **The first shard that was due went first.** If a pass took longer than the interval, the later shards were never checked. They now take turns.

## What is left

- A replica that is wrong serves until it is found, which may take a day. If it leads meanwhile, it can log writes that rest on its wrong state, and send that state
  to a new replica. The two then [count as one](../bugs/bug-copies-outvote.md).
- A rebuilt replica drops its log too, so until it has caught up it counts as the shard's one lost disk.
- A bug that all replicas share is invisible here. `index verify` and the history checker are for those.

## How it is tested

Every simulated schedule and every chaos run ends by comparing all shards, and a quarter of the schedules and all chaos runs also check every few seconds. A difference fails the run
even though the cluster mends it, unless a fault altered that shard on purpose. That fault adds a key which no client can see. `TestALeaderThatDiffersIsRebuilt` changes a real
record in a stopped leader's files. Three bugs are planted: `snapshot-drops-results`, `check-ends-early` and `odd-leader-stays`.
