# Transactions across records

A shop needs to take an item from stock and add the order together. [The design](../../docs/design-transactions.md) has
the rules. This page has the choices. We modelled before we built, so the designs that lost have reasons and no figures.

## Two-phase commit, decided in the home's log

| Design | Why not |
|---|---|
| Versions with timestamps, as in Percolator or Spanner | Every get and every write would pay for versions, and safety would rest on clocks or on an oracle. |
| One sequencer for all transactions, as in Calvin | It is one more group to keep alive, and single writes would have to be ordered against it. |
| A coordinator in the node that took the call | It needs a log of its own for recovery. A shard has one already, and its entry can carry its own changes too. |
| Committed once all are prepared, as in CockroachDB | It saves a commit of latency. But the busiest key is then held for two commits and a round trip, not for one commit. |

## What changed from the first design

- **The home was fixed by the request's first key,** so that a retry would find the decision. But the busiest key has to
  be at the home, and only the shards know which that is. With a result under every key, checks too, any shard can be
  the home of any try. `NO_RESULT_AT_EVERY_KEY` shows the double commit that this rule prevents.
- **A read of a prepared key asked the home.** That needs a second path by which a branch ends, and a rule for reading
  past an undecided one. Now the read waits, usually for a millisecond or two. The price is that the key cannot be read
  while its home has no leader, and it could not have been then anyway.
- **Feeds to index shards listed the prepared attempts.** The same wait, and a watermark that is held back, need no
  change to the feed at all.
- **Wait-die** aborts a younger transaction whenever it meets an older one. On one busy item that is nearly all of them.
  We then let a branch give way only when its line had stood still for some commits. But 32 callers who moved money
  between two accounts met a new deadlock after each commit, and made 79 transfers a second where one caller made 197.
  Now an attempt that has given way takes its latches in a fixed order, and transactions need no ages.
- **Clients learned the busy key only from successful answers.** When 2,000 checkouts a second began on one item, its
  line at a participant was so long that hardly any succeeded: 113 a second. A participant now turns such a transaction
  back at once and names the key, and a line that stays long refuses newcomers. All 2,000 then commit.

## The models

| Model | States | Rules, each with a variant that fails |
|---|---|---|
| `transactions.pml` | 36,572 | 13 |
| `transfers.pml` | 154,707 | 5 |
| `transaction_cuts.pml` | 4,824 | 5 |

A login beside a transfer needs two looks. It must begin again if a transfer's claim was there when it read the holders
(`NO_LOOK_FOR_EARLIER_TRANSFER`), and also if one was granted while it read their records (`NO_LOOK_FOR_LATER_TRANSFER`).

The models take Raft as given, have two shards, and check safety only. Giving way and timeouts are not in them.

## What the models missed

A quarter of the simulation's schedules now send transactions, and so does every fault run. The checker judges each part
as a single call, looks for cycles of dependencies, and sums the money in snapshots, feeds and restored backups.

- **A login found nobody during a swap.** The giver had both an old entry and a claim of its own. The taker's claim was
  granted, but a value has room for one, so it was dropped. The giver's claim is now a rival until it ends.
- **A node panicked** when it logged the refusal of a retry while it withheld its own record after a power cut. A part now
  looks for its result before anything else can refuse it.
- The new schedules also found that two tries of a single write in DynamoDB's protocol could both take effect, if the
  second followed the first before that was applied.

Of twelve planted bugs, the schedules caught three within a hundred seeds. Three others escaped hunts of 30 to 100
transacting schedules: a feed that passes the horizon, a watermark that passes a prepared attempt, and a login that does
not look again. Those and the last six are caught by scripted races.

## What it costs

**The goal of 20,000 checkouts a second within 25 ms on 32 cores is missed:** three runs had a p99 of 52, 25.9 and 26.5 ms,
at 509 to 564 µs of CPU for each. The table has them beside PostgreSQL's. That had no commit
delay, since a busy item's lock is held through the commit. We tried no other settings for it in those runs.
[Later runs](../speed/data-path-runs.md) met the goal.

| Checkouts offered | System | Made a second | p99, ms | Longest, ms |
|---|---|--:|--:|--:|
| 20,000 on skewed items | Ledgerline | 20,000 | 52, 25.9, 26.5 | 171 |
| | PostgreSQL 15 | 13,467 to 13,924 | The median is over 2 s. | |
| 500 on one item | Ledgerline | 500 | 12.9, 8.9, 9.2 | 52 |
| | PostgreSQL 15 | 500 | 4.1, 4.4, 4.2 | 20 |

```sh
A="--clients 64 --rates 20000 --duration 20s --warmup 2s"
ledgerline bench checkout --nodes 3 $A
go run -C bench/peers . postgres-checkout $A --writers 128 --commit-delay 0 --wal-segments 32
```

In our first turn on such a machine,
`bench checkout` hung on a mistake of its own, which is fixed. The runs below are single ones, of 5 s, with three nodes
on 15 CPUs of an overloaded machine. There the goal is missed by far.

| Checkouts a second | Refused | p50, ms | p99, ms | Longest, ms | CPU for each, µs |
|---|--:|--:|--:|--:|--:|
| 10,000 on skewed items | 0 | 17 | 109 | 200 | 628 |
| 20,000 on skewed items | 2.3% | 1,174 | | | 361 |
| 500 on one item | 0 | 6 | 19 | 125 | 4,956 |
| 5,000 on one item | 0 | 15 | 66 | 107 | 817 |

On the 32 cores, in three runs, PostgreSQL with 128 connections and no commit delay took 10,000 skewed checkouts a second
with a p99 of 5.4 to 9.2 ms. Offered 20,000, it failed about a third. It took 500 on one item with a p99 of 3.5 to 6 ms.
Those figures cannot be compared with the table.

The main job ran there too, at 100,000 operations a second, in turn with the commit before transactions. It took 112 to
113 µs of CPU for each, against 108 to 125 before. The medians differ by 1.8%, which is within the noise. The generator
was too late in those runs for the waits to mean anything.
