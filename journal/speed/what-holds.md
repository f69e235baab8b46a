# What keeps a rate from holding

**The problem.** A rate holds if under 1% of its writes take over 25 ms. In runs of three minutes 60,000 operations a second held, and 80,000 only with four lanes.

**How we measured.** Three nodes of seven CPUs on a virtual machine of 32, with the full data. 1c2327fe times each stage of a write, switches ideas each second, and has the scripts (`tools/trial`).
A run's seconds used to begin up to half a second away from the clock's, which blurred [the earlier switched runs](cheaper-loops.md#what-was-tried-and-left-out). These are aligned.

## What each idea gains in calm seconds

One run of 120 s at 110,000 a second, in which the host withheld 0.2% of the CPU. The figures are percent, from a fit to neighbouring seconds.

| | CPU | Login, median | Page, p99 | Close, median | Slowest write, p99 |
|---|--:|--:|--:|--:|--:|
| *Error* | *0.4* | *0.6* | *1.4* | *0.8* | *2.3* |
| **Eight entries in flight, not two** | +1 | 0 | 0 | −1 | **−21** |
| **A long turn reads the sockets once more** | −1 | **−9** | **−8** | −3 | 0 |
| **Loops at nice −10, and the syncer above them** | −1 | −3 | −6 | −3 | −4 |
| Cycles of 0.6 ms from a load of 0.6 | −8 | +35 | +19 | +22 | +8 |
| Cycles of 0.9 ms | −13 | +64 | +44 | +43 | +23 |
| Groups every 1 ms, not 2 | 0 | +1 | −2 | −3 | −4 |
| Every claim is hurried | 0 | 0 | −1 | 0 | −2 |
| A syncer that does not linger | +1 | +1 | +5 | −2 | −3 |
| No copy of a frame over 8 KB | +1 | 0 | +1 | +2 | +2 |

With 1 ms added to each sync and about 1 ms between three small nodes, at 6,000 a second, eight entries took 10 ± 4% off the writes' p99. The second reading added 5 ± 4%. Neither changed the CPU.

**Four lanes were cheaper because their cycles were longer.** At 110,000 four loops were 89% busy, which gives cycles of 0.9 ms, and six were 76% busy, which gives 0.4.
They cost 120 and 150 µs, in two void runs. The table has the price of long cycles with six lanes, and lookups pay it. So the lanes and the cycles stay as they were.

## Where the time goes

**The goal of 150,000 a second at 80 µs is missed, and no rate was shown to hold.** Of eleven runs, seven are void, and none of the three sound ones under load held.

| | Measured | The limit, and how we count it |
|---|--:|---|
| The nodes' CPU for an operation at 140,000 | 118 µs; 110 with long cycles | About 60, which [a program that does only the necessary work](cache-misses.md) takes |
| A login in a calm second: median; a page's p99 | 1.5; 3.4 ms | About 0.5, which is its median at 12,000 |
| A close in a calm second: median; the slowest write's p99 | 8; 16 ms | About 2, likewise |
| The slowest write's p99 for the whole run | 188 ms | 25 is allowed |
| The same at 12,000 a second, for 30 s | 4.0 ms | 3 is the aim. A sync takes 0.6 ms, and 1.2 at its p99. |

The loops compute for about 80% of the time, and the busiest waits for a CPU for 2 to 5%. In that run (aaef1f5d, 120 s) an entry waited 1.2 ms for its group, and took 3.8 to commit, of which 1.7 were the log's. Those are medians.
At 110,000 an operation's 150 µs were 63 of work on the lanes, 46 of sockets and decoding, 15 of the engine, 6 of syncs and 5 of first touches (void).

So calm seconds keep the limits at 140,000. Two things break the run. These are the shares of its closes that took over 25 ms, of which 1% may:

| | Share | Why |
|---|--:|---|
| 17 seconds that were slow with no collection | 8.7% | Mostly the disk |
| 13 seconds with a collection | 2.1% | Write barriers. A few of these had a slow disk too. |
| The other 90 | 0.3% | |

## What stands in the way

**The disk has slow spells.** Every long run had some of 3 to 8 s, in which the disk took 300 to 420 MB a second where it had taken over 500. A write to it then took 1 to 6 ms and not 0.2, and a sync's median was 9 to 18 ms and not 1.
The three nodes share that disk, and write 410 MB a second on average at 140,000. So there the spells are the disk's limit, whatever the order of the writes.

We guessed at deletions, since the file system discards. But the spells came with deletions six times as far apart, and in a void run with none. They also came without the copies of frames.

**A collection overloads the loops.** It came every 10 s at 140,000, and marked for 150 ms. Write barriers meanwhile add about a third to a loop's work, so one that was 80% busy falls behind. The writes' p99 in such a second is about 55 ms.
The barriers are spread thin. The largest part was the decoding of stored commands, at 13%, and that is gone. We did not time it alone. No other function has 7%.

| The writes' p99 in a second with a collection, at 110,000 (five each; void) | Median, ms |
|---|--:|
| As it was | 85 |
| **Loops at nice −10** | 58 |
| And goroutines that nap on the spare processors, so that no idle worker marks | 81 |
| And four more processors | 108 |

**The generator collects too,** about once a minute, and then sends 110 ms late. Its assists take 290 to 850 ms of CPU, probably since each of its thousands of tasks must mark 64 KB before it may allocate.

## Tried, and not judged

The host withheld 7 to 21% of the CPU in these runs, so none of this is kept.

| Idea | Where | What we saw |
|---|---|---|
| New writes get 0.25 ms of a turn, so that a backlog is waited for once and not at each step | aaef1f5d | Nothing in calm seconds of a sound run |
| No tables are written, and turns are interrupted less, while the collector marks; nodes collect one after another; larger steps where pages are dear | aaef1f5d | Nothing that the noise let through |
| Tables wait while the log's syncs are four times as slow as usual | 83475dac | Without it the writes' p99 was 1 ± 7% longer. It is the best lead for rates that the disk can bear. |
| The heap may take half of the memory, not a third | 83475dac | 125,000 a second failed, with a fifth of the CPU withheld. |

**A wrong guess.** The first run on a fresh machine was void three times, and later ones less often, so we blamed our own first touches and touched its memory beforehand. Both runs after that were the worst of all.
