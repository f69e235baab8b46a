# What limits large data, a move and a load

**The problem.** With 40 million records and memory for a fifth, three nodes held 40,000 operations a second, against a goal of 100,000 at 150 µs.
A move of 7 GB had never been seen to end, and restores made 377,000 rows a second against a million. **All three goals are still missed.**

All runs but the local ones had 32 CPUs of an AMD EPYC virtual machine, which behave like 16 cores, and one disk. The nodes had 21 of them, and a cap of 2,288 MiB each by eviction.
Each row is one run on a fresh copy of one load. No answer was wrong, and we did not audit. A run is void if the host withheld over 1% of the CPU.

## The mix: it is the lanes, and not the compactions

We had blamed compactions, since they were the largest part that small data lacks. So we took away one thing at a time (9c6e2503, built with cgo).
Each run lasted 20 or 30 s, which is too short for compactions to settle. The build had also spread the two top merchants, which has been mended since.

| At 70,000 a second, with four lanes | µs | Of those: loops; their reads; compactions | Lookup p99; slowest write's, ms | Collections a second, on a node | Table bytes, KB |
|---|--:|--:|--:|--:|--:|
| As it was | 197 | 143; 35; 21 | 17; 52 | 1.2 | 1.8 |
| **No compactions at all** | 177 | 146; 39; 0 | **21; 61** | 1.0 | 0.7 |
| No cap, and the same `--memory` | 182 | 135; none ahead of time; 15 | 8.7; 27 | 1.0 | 1.6 |
| `--memory` of 1,750 MiB and not 1,144 | 180 | 140; 33; 13 | 11; 34 | 0.6 | 1.3 |
| Level 0 twice as deep, and slices four times as long | 187 | 142; 34; 14 | 13; 41 | 1.2 | 1.3 |
| Three lanes | 160 | 116; 33; 15 | 24; 89 | 1.0 | 1.5 |
| 100,000 with five lanes, the larger memory, the deeper level 0, and only the last level compressed | 165 | 128; 36; 10 | 61; 733 | 0.8 | 1.5 |

The twelve loops were 83% busy in the first row, and nearly a quarter of that was reads. More lanes only cost more: 210 µs against 187 with five, and the same tails, in a run that was void.
The disk answered 16,000 to 19,000 reads a second in 0.2 ms each, and took 350 MB a second, so it was not the limit.

**The limit of this design.** 100,000 a second at 150 µs would be 15 busy CPUs. Small data costs about 120 µs at that rate with four lanes. Large data adds 26 for reads, of which 12 are the kernel's, and 30 for flushes and compactions.
So it would cost about 175, and would need five lanes on each node at 90% or more. Nothing is then left for a collection, of which a node with so small a heap has one every second or two.

### What we changed

In turn, on one load, without cgo (6b646c3f and 76359a7e). **The earlier version's run is void,** so only its counts and shares can be used.

| | Before | After |
|---|--:|--:|
| **Tables get the files that connections cannot take.** A limit of 20,000 had kept 1,500 of 6,400 open. µs for opening them, on the lanes | 10; and 7 or 8 in each run above | under 0.5 |
| All reads on the lanes, µs | 40; 33 to 39 above | 26 |
| **The heap stays below 95% of the runtime's limit,** beyond which its pages are handed back after each collection. Page faults a second | 1,290; with cgo 16,000 to 20,000 | 54 |
| The runtime's time for that, µs | 2 | under 0.5 |
| Lookup p99; slowest write's, ms | calls failed | 8.3; 38 |

Scans also no longer ask each run of the write buffer about each key, nor search an index twice. We did not time that alone.

Two runs of 90 s followed (22ea1ba5), which also had the larger memory and the deeper level 0. **Both are void,** since the host withheld 9% of the CPU.

| | µs | Lookup p99; slowest write's, ms | Refused | Table bytes, KB | Reads on the lanes, µs |
|---|--:|--:|--:|--:|--:|
| 60,000, with six lanes | 250 | 5.8; 39 | 0.1% | 1.6 | 39 |
| 70,000, with four | 191 | 8.5; 80 | 0.002% | 1.7 | 34 |

So **no rate above 40,000 has been shown to keep the writes' limit.** Lookups now keep theirs at 70,000.

### Built, and not kept

| | |
|---|---|
| A default `--memory` of three quarters on a small machine (b676067c) | It halves the collections and writes a quarter less, for a fifth more reads from the disk. But a node can pass its `--memory` when several pools are full, and the other half is what keeps it alive then. Eviction also makes the page cache look worse than it is. The guide now advises it. |
| Level 0 twice as deep on a small node (284f29da) | It moves work from compactions, which are not the limit, to the lanes, which are. Its gain above is within the noise. |

## Moving a replica

**It was slow, and not endless.** Locally, with a cap, 1.4 GB took 45 s. Each chunk of 256 KB was a scan of its own, and one goroutine read them all.

- A transfer now reads up to 8 MB at a time, in up to five stretches side by side (`snapshot/read.go`). The resident indexes say where those should end. Three goroutines write the copy, and not two.
- A file that is read in order was fetched only once a read had missed. The disk is now kept 256 KB ahead. For 250 MB of a cold scan that took the switches of threads from about 10,000 to 2,000 and 3,400,
  and the time from 0.92 and 1.02 s to 0.91 and 0.88.

| MB a second, from the join | Before | After |
|---|--:|--:|
| 1.1 GB on five CPUs of a very busy machine, in turn, with the first change alone | 84, 94, 113 | 98, 147, 108 |
| **7.3 GB on 32 cores, at 5,000 operations a second** | not timed | **303, which is 24 s** |

The local runs show no gain beyond their noise. The large one kept the limits, with a lookup p99 of 3.1 ms and 16 for writes, but it is void at 2%. That p99 was 3.4 times the calm one.

**The goal of 15 s is missed, and two things stand in the way at once.** The three readers were at work for 95% of the time. Locally a third of such work is Pebble's block cache and its allocations.
And the window was always full: four chunks, each acknowledged after 2.0 ms, are 500 MB a second before compression. A larger window would put more ahead of Raft's messages on the link, and needs a new field, since receivers drop what is beyond theirs.

## Loads

**The disk is the limit.** 40 million records took 96 and 97 s with both indexes, in two runs, of which one was void. That is 415,000 a second.

| The void run | Seconds | Nodes' CPUs, of 21 | Written, MB a second | A write takes, ms | Most waiting was for |
|---|--:|--:|--:|--:|---|
| Records, in the slower spans | 32 | 7 to 9 | 475 to 570 | 5 to 10 | the logs' syncs |
| Records, in the quicker spans | 45 | 10 to 13 | 720 to 980 | 0.5 to 5.5 | the same, and a turn |
| The index of 37 million orders | 19 | 14 to 17 | 440 to 500 | 2 to 3 | the logs' syncs |

A row is written six times: to three logs and three tables, 1,360 bytes in all. The disk took 700 MB a second on average, which allows 520,000 rows before any index. **A million would need 1.4 GB a second.**
Tables that travel beside the log would save a third of that, and [we have not built them](sorted-tables.md). Machines with disks of their own do not share this limit. We did not time an offline import again.

That build made 2.0 million rows a second, and 2.6 in the other run, with its CPUs nearly full. In a local profile two thirds of a build was the sources' reading, and no step was over a fifth.
**One large shard builds at only 410,000 rows a second,** since a source has one chunk under way.

## Other data

One node on three CPUs of a busy machine held about 2.3 GB under a cap of 900 MiB, and answered 6,000 operations a second for 40 s. Trust only the counts.

| | µs | Of those, reads | Wait for the disk | Read, KB | Garbage, KB | The load, s |
|---|--:|--:|--:|--:|--:|--:|
| Ids that rise | 244 | 40 | 0.23 | 2.2 | 7.7 | 32 |
| Logins spread evenly | 247 | 45 | 0.27 | 2.4 | 8.3 | 38 |
| A million records of 2 KB | 251 | 35 | 0.24 | 3.6 | 13.1 | 17 |
| Random UUIDs | 265 | 65 | 0.34 | 3.5 | 9.7 | **82** |

The only cliff was **the load of random keys.** Its batches overlap, so the leader looks for each row in a snapshot, which Pebble read: 48% of the node's CPU. A snapshot's gets now use the resident tables until those change.
Four million such records then took 18 s and not 25, in one run each. A backup's files are in key order, and do not meet this. None of the three was run at full size, nor was PostgreSQL.
