# Hot keys

**The problem.** A write held its key's latch until it was applied, so one record took one write for each group commit: about 470 a second.
Offered three times that, it acknowledged 20 to 40% of it. The line grew until each write got its turn just before its deadline, and nobody was told `overloaded`.

**The roofline** is one lane, since a key's writes are worked out one after another. A key that had all of one took 36,000 to 40,000 increments a second.

## The options

| Option | |
|---|---|
| Let a queued write skip the group commit | 940 to 1,240 a second in an earlier trial. It is still one write for each round of replication. |
| Fold all waiting writes into one commit | Each needs its own version, result, undo record and captured change, so this is a batch of commits under a new format. Not built. |
| Log the operation, and have every replica evaluate it | Followers would have to read, and indexes need the leader to know the outcome first. Not built. |
| **Pass the latch on at the proposal** | No new command. The leader must know what the proposed writes will leave. |

The next write needs the last one's **version**, for `if_version` and for its undo record, and a version is an LSN that is given only as the commit is applied.
The leader counts the commits that are on their way. Any other command, and any commit that a new definition may overtake, is taken to do anything, and the line waits for it.
That is one rule where a list of harmless commands would have gone stale. An invariant holds each forecast against the LSN that came.

## What the models showed

`model/hotkey.pml` has three writes, two index shards and a change of leader, and holds in 854,880 states. It breaks without any of five rules. Two of those changed old code:

- A new leader hid only a key's *last* unrevealed change again, since an earlier one "has passed its latch on, and so was revealed". That is no longer so.
  The last release still reasons that way, which is why nothing follows anything at data format 3.
- A write behind a hidden change may reach no other index shard. That shard would show the later write, and so the hidden one.

We first meant to keep writes with claims out of the pipeline. But to an index shard, a claim that arrives before the earlier change looks like any lag.
`intents.pml -DPIPELINED` holds with two attempts for claims (2.5 million states) and with three for marks (38 million). We stopped the run with three for claims before it ended.

## A write that took effect twice

Two tries of one request must not follow each other, since the first has no stored result yet. The check compared their requests byte for byte. But the tries of a
*stamped* write, from DynamoDB's SDKs, differ in their time. The model has no request ids, and the 60 schedules that were run first missed it. Later schedules
found it within minutes. It was never released. One schedule in nine now sends bursts to single records (`sim/hotkeys.go`), and so does every run of `chaos`.

Planted bugs, all caught: `follower-reads-stored-record`, `refusal-rests-on-a-proposal`, `answer-overtakes-a-hidden-change`, `try-follows-its-twin`, `follower-shows-hidden` and `only-last-hidden-change-inherited`.

## Overload, and why a key has a pace

At first only its 128 writes under way bounded a key (c8138a4b). Its rate was then 128 divided by the latency, so it fell as soon as refusals lengthened the lane's turns.
And three times a rate that fills a lane is more than the lane can even refuse. Now 512 may be under way, and they begin at most 16,000 times a second (203214f3).

`go run ./bench/hotkey -duration 2s`: three nodes on a quiet machine of 32 cores, three runs each in turn. The later commit also has more lanes.
"Others" is the p99 of 500 writes a second to other records of the same shard, which is 1 to 9 ms when calm.

| Indexes | | 256 callers, a second | Offered three times that | Refusals' p99, ms | Others then, ms |
|---|---|--:|--:|--:|--:|
| None | no pace | 35,800; 35,800; 39,600 | 51%; 44%; 46% | 1,960 to 3,570 | 771; 151; 148 |
| | **paced** | 16,000 in each | 100% in each | 2 to 4 | 8; 15; 6 |
| A unique one | no pace | 20,300; 20,900; 23,600 | 49%; 34%; 54% | 13 to 19 | 47; 53; 36 |
| | **paced** | 16,000; 16,000; 14,200 | 100%; 98%; 84% | 3 to 19 | 11; 63; 83 |
| That, and one on the counter | no pace | 2,320; 2,490; 2,610 | 92%; 85%; 82% | 1 | 5; 5; 4 |
| | **paced** | 2,590; 2,580; 2,100 | 95%; 89%; 71% | 1 to 8 | 5; 6; 18 |

So the pace gives up over half of the best rate, for a rate that holds. With a unique index, other keys still noticed the overload in two runs of three.

The first limit on the line was 64 waiters and 100 ms. It refused a pool of 128 callers at a key with two indexes, though each had only one write open. It is now 256 and 250 ms.

## Standing marks

A write that changes two index shards places its marks before it is proposed, so such a key took one write for each round trip.

| Option | |
|---|---|
| Pass the latch on before the marks are placed | The next write needs the last one's LSN, which is not known until that is proposed. An abort would have to undo all that had followed. Not built. |
| Work each waiting write out twice, and send its marks ahead | Twice the work, and still four messages for each write. Not built. |
| A mark that names a future attempt | Another key that ends its own mark early would end this one too. Not built. |
| **A mark covers its record, and is handed on down the line** | One round trip for all who wait. The last of them ends it, so a key that is not busy pays nothing. |

`model/standing.pml` holds in 157,921 states. Its first form broke: it trusted a mark whenever the leader last heard of was the one that had it. But a deposed leader's late fetch can come after its successor's lease.
The code was right, since it starts afresh at every change of leader. The model now has that as `-DNO_LEADER_BETWEEN`.

`go run ./bench/hotkey -duration 1200ms` on the quiet machine, three runs each in turn, of 1ed7a5ee and 0433a164:

| Indexes | | A second | Offered three times that | Others then, ms |
|---|---|--:|--:|--:|
| None | before | 16,000 | 100%; 100%; 99% | 6; 9; 41 |
| | after | 16,000 | 100% in each | 7; 14; 7 |
| A unique one | before | 16,000 | 100%; 98%; 100% | 14; 59; 12 |
| | after | 16,000 | 100% in each | 9; 10; 11 |
| Two | before | 2,570; 2,570; 2,650 | 100%; 97%; 98% | 4; 5; 4 |
| | after | 16,000 in each | 91%; 99%; 100% | **79; 43; 42** |

Two other changes are in the fourth row, and were not timed apart. A key with one index shares a mark too once 256 writes wait, which saves an acknowledgement for each.
And an index shard now renews a subscription before its 256 KB run out, which for a hot key was several times a second.

In the last row other keys noticed. So a write's gap now grows with its mutations, which makes that key's pace 8,000.
That has run only on a busy machine: it kept 99% in overload, and the others' p99 was 41 ms, where it was 24 and 34 for the other two tables.

We ran `bench/hotkey` once more at 7ecd93b7, on ten CPUs of an overloaded machine. Offered three times its rate, the key kept 55%, 42% and 82% of that, and the others' p99 was 424, 321 and 144 ms.
When calm it was 14, 20 and 315 ms, so this run cannot tell the key's effect from the machine's. The row with two indexes is still to be confirmed on a quiet one.
