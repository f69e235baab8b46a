# Transactions across records

A shop needs to take an item from stock and add the order together. [The design](../docs/design-transactions.md) has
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
