# The last runs of 0.3.0's work on speed

Each ran on a virtual machine of 32 AMD EPYC cores that did nothing else. Its memory had been touched beforehand. A star marks a run in which the host withheld over 1% of the CPU. No answer was wrong. Waits are in ms.
[The peak on a billion records](../cluster/peak-on-a-billion.md) has the runs on many machines.

## Beside 0.2.0 and PostgreSQL

Three rounds of `bench/compare.sh` at eef71b05, with 30 s for each rate. None was void, all kept the limits, and our audits passed. [The CSV](../results/peers-eef71b05.csv) has every row, and [the one before](../results/peers-4f40daba.csv) is kept.
This version ran 30,000 a second on the same cluster first, and 0.2.0 began afresh, which favours that one's writes.

| At 100,000 a second | Target | 0.2.0 | Now |
|---|--:|--:|--:|
| Nodes' µs an operation | 120 | 143, 144, 141 | **143, 143, 142** |
| Slower lookup's p99 | 1.5 | 1.75, 2.01, 1.70 | **1.84, 1.75, 1.70** |
| Its p99.9 | 6 | 27, 7.8, 4.8 | **6.5**, 4.3, 5.5 |
| A page's p99 | | 1.75, 2.01, 1.70 | 1.58, 1.52, 1.45 |
| Slowest write's p99 | 25 | 10, 16, 11 | 12, 12, 13 |

So the CPU and the logins' p99 have not moved. The pages' p99 is an eighth lower. The p99.9 of 51 ms, with which this work began, did not come back in any run of 0.2.0 on these machines, and 27 ms was the nearest.
At 30,000 a second we took 342 µs and PostgreSQL 230, with a lookup p99 of 0.93 and 1.3 ms.

### Again, after the last fixes

Sign-ups then came to take two commits, and admission changed. So we ran the three rounds again at aed80b2f, in the same way, and [these rows](../../bench/results/peers.csv) are the READMEs'.
The host withheld 0.01 to 0.67%, so none was void. No call failed. This version's audits passed, and 0.2.0 was not audited.

| At 100,000 a second | Target | 0.2.0 | aed80b2f |
|---|--:|--:|--:|
| Nodes' µs an operation | 120 | 145, 142, 142 | **141, 144, 141** |
| Slower lookup's p99 | 1.5 | 2.29, 1.67, 1.99 | **1.76, 1.88, 1.64** |
| Its p99.9 | 6 | 18, 4.3, 5.7 | 5.5, 4.7, 4.2 |
| A close's p99 | 25 | 17, 9.9, 16 | 13, 13, 11 |
| A sign-up's p99 | 25 | 15, 8.6, 15 | 16, 16, 15 |
| A change of email's p99 | 25 | 17, 9.9, 18 | 17, 17, 16 |

**The second commit shows in the writes of an email, and nowhere else.** A sign-up's p99 was 1.0 to 1.2 times a create's in 0.2.0 and at eef71b05, and is 1.7 times now. That is 6 ms more at 100,000 a second, and 2 ms at 30,000. We did not time that change alone.
At 30,000 a second we took 340 µs and PostgreSQL 242, with a lookup p99 of 0.88 and 1.4 ms. PostgreSQL's first run broke the writes' limit, with a p99 of 196 ms against 5.2 and 4.6 in the others.
It was its first on that machine, and the host withheld most in it. We did not trace it.

## Ten minutes at 100,000 a second: the limits did not hold

One run of `bench steady --rate 100000 --duration 600s`, at eef71b05. The host withheld 0.5%, but 2.7 and 1.5% in the first two minutes. The audit passed.

| | Measured | The limit |
|---|--:|---|
| A login: median; p99 | 0.66; 2.9 | 10 is allowed. The bare round trip's p99 was 2.4. |
| A close: median; p99 | 7.2; **125** | 25 |
| Failed calls | **0.20%** | 0.01% |
| A match appeared within | **2,056** | 2,000 |
| The nodes' µs an operation | 163 | About 60 by the roofline, and 120 is the target |

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The median second's p99 of a close | 13 | 13 | 13 | 11 | 11 | 13 | 13 | 15 | 14 | 15 |
| Seconds in which that was over 25 | 4 | 3 | 6 | 5 | 3 | 9 | 18 | 25 | 22 | 25 |
| µs an operation | 148 | 159 | 165 | 156 | 158 | 167 | 168 | 170 | 168 | 168 |

**We do not know why the calls failed.** Our script did not print their seconds, and the machine is gone. The generator itself did not send 117,559 of the 120,900, as when 30,000 are under way. 3,233 were refused as overloaded, and 57 found no leader.
That fits one or two stalls of a second or two in which the generator ran on, such as the one disk's. It would fit a stall of our own as well. 0.2.0 was not run beside it, so we cannot say that it is not new.

From the seventh minute a third of the seconds are slow, which collections alone cannot explain, since those come every 15 to 20 s.

**A second run shows the disk.** It was on another such machine, at 12d0a1e6, and sampled the disk each second. It is void, since the host withheld 1 to 7% in each minute, and **12% of its calls failed.**

| Minute | 2 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The median second's p99 of a close | 9 | 9 | 14 | 20 | 39 | failed | failed | failed |
| MB written a second | 325 | 295 | 306 | 468 | 627 | 413 | 505 | 461 |
| A write to the disk, ms | 0.14 | 0.14 | 0.21 | 0.33 | 1.2 | 3.2 | 3.4 | 1.7 |
| Discards under way, ms a second | 42 | 29 | 43 | 155 | 712 | 1,466 | 1,255 | 1,005 |

In the sixth and seventh minutes the bytes double, presumably as compactions reach a further level, and so the file system discards far more. From 387 s on there were spells of up to 20 s in which the disk took next to nothing, and single writes took seconds.
Nodes counted as down meanwhile. Service came back a few seconds after a spell. From about 490 s the machine's 47 GB were also full, which spoils the last two minutes: the nodes held 45 GB, against 32 in the first run.
We cannot tell whether the discards stall the disk, or only wait in its queue. Try a file system without `discard` first, then the [pause of deletions](disk-work.md), and find what compactions write from the sixth minute on.

## The worst hour, shortened to 160 s

Three runs of `bench worst-hour --duration 160s --audit=false` at 4a449105, none of them void. 0.2.0's figures are from three earlier runs, and so are not in turn.

| | Goal | 0.2.0 | Now |
|---|--:|--:|--:|
| Failed calls | 0.01% | 12.1%, 0, 0 | 0, 0, 0 |
| Lookup p99 in the 10 s after the kill | 10 | 27, 27, 55 | 3.3, 3.7, 2.9 |
| The slowest lookup then | 100 | 129, 113, 167 | **114**, 90, 87 |
| The slowest after the freeze | 100 | | 88, **112**, 89 |
| Lookup p99 after the zone is cut off | 10 | failed, 42, 35 | **30, 39, 31** |
| Of the whole run | 10 | failed, 16, 16 | **19, 21, 20** |
| Writes' p99 during the build | 25 | 48, 51, 61 | **34, 64, 35** |

Most of the gain after the kill is [a generator that keeps up](../recovery/failover-timeline.md), and not a quicker failover. While the zone is cut off, the slow node is in a third of the majorities.

### Six more, after the last fixes: the goal did not hold

The goal is that six runs of six fail at most 0.001% of their calls, and no query with a token. **Two did.** One valid run failed, and so did three void ones. These are the same command at aed80b2f, in order, on one machine. No answer was wrong, and none was audited.

| | Goal | 1 | 2 | 3 | 4\* | 5\* | 6\* |
|---|--:|--:|--:|--:|--:|--:|--:|
| CPU withheld, % | 1 | 0.12 | 0.03 | 0.03 | 1.95 | 9.2 | 6.5 |
| Failed calls, % | 0.001 | **0.155** | 0 | 0 | **1.0** | **0.0044** | **2.2** |
| Failed queries with a token | 0 | **325** | 0 | 0 | **3,089** | **204** | **28,792** |
| Other failed lookups | | 828 | 0 | 0 | 9,466 | 35 | 36,958 |
| Failed writes | | 11,261 | 0 | 0 | 66,288 | 112 | 84,169 |
| The stages in which they failed | | `return` | | | `cut`, `heal` | `slow`, `cut` | All but `calm` and `build` |
| Lookup p99 in the 10 s after the kill | 10 | 5.9 | 2.9 | 2.9 | 2.6 | 8.7 | **21,100** |
| The slowest lookup then | 100 | 97 | 77 | **102** | 78 | **102** | **21,500** |
| Lookup p99 in the 10 s after the return | 10 | **246** | 2.9 | 2.9 | 2.7 | **40** | **failed** |
| Lookup p99 in the 10 s after the cut | 10 | **30** | **29** | **27** | **30** | **901** | **failed** |
| The slowest lookup in the whole cut | | 610 | 299 | 326 | failed | 4,227 | failed |
| Lookup p99 of the whole run | 10 | **32** | **19** | **18** | **7,930** | **5,210** | **failed** |
| Writes' p99 during the build | 25 | **836** | 21 | 22 | 22 | **44** | **failed** |
| The build, in 1,000 rows a second | 200 | **87** | **144** | **86** | **155** | **86** | **24** |

**We do not know why the first run failed.** All of its 12,414 failures were `overloaded`, and fell between the killed node's return and the cut. Its writes had been slow during the build already, which ended some seconds before the return.
It was the machine's first run, as PostgreSQL's bad one above was, so a disk that is slow when first written would fit. A fault in the new admission would fit as well. We did not sample the disk, and ran no earlier commit in turn.

The void runs show what a host that withholds CPU does. The fourth refused 78,843 calls as `overloaded` in the cut and after it healed, and we have only the whole run's share of withheld CPU to set against that.
In the sixth, about half of the failures were `overloaded`, and most of the rest `unavailable`.

## HTTP, and a light load

In turn with 0.2.0. HTTP ran at 4a449105 for 12 s, and the light load at eef71b05 for 6 s.

| | Nodes' µs | Login, median | Its p99 | Slowest write's p99 |
|---|--:|--:|--:|--:|
| HTTP at 60,000 a second: 0.2.0 | 252, 247, 258\* | 1.7, 1.5, 1.9 | 6.2, 6.1, 9.1 | 41, 32, 54 |
| Now | 259, 256, 258 | **2.4, 2.1, 2.4** | 11, 7.6, 7.3 | 38, 25, 30 |
| The Go client at 2,000: 0.2.0 | 1,411; 1,291; 1,347 | 0.42, 0.37, 0.39 | 0.84, 0.70, 0.78 | 3.4, 3.0, 3.8 |
| Now | 1,406; 1,343; 1,462 | 0.41, 0.38, 0.43 | 0.83, 0.77, 0.90 | 3.4, 3.5, 4.2 |

A login by HTTP is 0.6 ms slower at the median. We take that for [the third clock](../indexes/third-clock.md), and did not time it alone.

## What was kept without three valid runs of its own

The rule was that a change stays only if three valid runs in turn show its gain alone. [The spinning locks](loop-stalls.md) meet it. These do not:

| Change | Its evidence |
|---|---|
| [Spaced syncs](disk-work.md) | Six valid runs that switched it each second. The form that landed applies only to busy lanes, and was not timed alone. |
| [One flush for the engine and the log](disk-work.md) | Counts of flushes |
| [Less garbage in the client](clients-garbage.md) | Counts, and three valid worst hours, whose later version had a fix for logins too |
| [Less garbage in the nodes](nodes-garbage.md) | Counts. No run shows a gain. |
| [`mincore`, and the new leader's pages](../cluster/peak-on-a-billion.md) | Profiles on noisy machines, and benchmarks of the functions |

## What stands in the way

- **Of 120 µs:** the price of six lanes, and [a flat profile of cache misses](loop-stalls.md#what-stands-in-the-way). Four lanes take 113 µs, and refuse writes at 150,000. Flushes and compactions add about 20 once the data has grown.
- **Of a p99 of 1.5 ms:** that is about a calm second's. [Collections](nodes-garbage.md) and flushes add the rest.
- **Of ten minutes:** collections, and above all [one disk for three nodes](disk-work.md), once compactions write twice as much.
