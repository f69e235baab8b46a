# Asynchronous calls, and a generator on event loops

**The problem.** At 200,000 operations a second, 32 cores have 160 µs for each, servers and generator together. The generator and its 64 Go clients took
62 µs at 90,000 a second and 130 at 12,000, and on eight CPUs they sent 5.8 ms late at the p99. [client-cost.md](client-cost.md) had tried to remove
single wake-ups and gained a tenth. Each operation still crossed three goroutines: the schedule's, a worker and the connection's reader.

## The design

- **A call that is one try and its reply gets no goroutine.** The caller sends it and the reader ends it. Anything else, such as a redirect or a new catalog, starts a goroutine that runs
  the blocking call's own code. A second state machine for retries was the alternative, and would have been the riskiest code written twice.
- **A `Loop`** lets one goroutine of the application read the sockets, by the poller that nodes use.
- **The generator's workers are coroutines** (`iter.Pull`) of such loops, so their code is the same for every store. Probes, the floor and racing sign-ups keep goroutines.
  So the floor now has wake-ups that a lookup lacks, and a lookup can beat it. `--blocking` gives the old way, which is how the other stores are driven.
- **A busy client opens a connection to each of a node's lanes.**

## A loop needs a CPU of its own

A quiet machine of 32 cores, nine nodes of a1792f80, five CPUs for the generator, three runs each of 3 to 5 s. The trials are in f04d8aff.

| At 30,000 a second | Sent late, p99 ms | Lookups, p99 ms | Generator, µs |
|---|--:|--:|--:|
| Goroutines (a1792f80) | 0.7–1.0 | 1.5–3.4 | not printed |
| Five loops | 3.3–20 | 5.7–24 | 88–102 |
| Five, which nap for 40 µs instead of waiting for replies | 7.0–14 | 11–18 | 85–90 |
| Three | 14–26 | 16–30 | 71–74 |
| Four, which spin | 12–30 | 16–35 | 129–133 |
| **Four, each pinned to a CPU** | 0.35–0.39 | 1.1–1.2 | 76–80 |
| Four, pinned, which nap | 0.32–0.46 | 1.1–1.4 | 74–76 |
| Four, pinned, which spin | 0.44–0.78 | 1.2–1.5 | 140 |

The first version was far worse than what it replaced. We guessed at the collector and at the cost of sleeping, but loops that never sleep were just as late.
That machine's kernel packs threads onto few CPUs, and leaves two busy ones together for long. Goroutines hide that, since any thread takes the work.
At 80,000 a second the loops took 49 to 54 µs where goroutines took 90 to 97 and fell behind. About half of a loop's time is in `write` and `read`, and the write includes the node's side of the loopback.

## The generator's collector

Above 100,000 a second the pinned loops still sent 7 to 20 ms late, even on 14 CPUs. We suspected the runtime's preemption of locked threads, and tried an affinity that follows
an unlocked goroutine, and a CPU for all other threads (781732c3). At 80,000 a second on five loops, one run each, that gave 14 to 25 ms against 21. Second by second the cause was plain:
0.4 ms in two seconds of three, and 14 to 33 in the one with a collection. A trace showed the loops without processors for most of each 13 ms mark.
An operation leaves 2.7 KB of garbage, so the heap now holds 20 s of that, and is touched before the run.

## Naps, and help for a late loop

On 32 cores the generator then took 50 to 58 µs at 150,000 a second, and fell behind although its ten loops used only 8.5 CPUs: the slowest loop set the pace.
Its profile is flat. The kernel has 54%: 26 for sending, 7 for receiving, 3 for epoll, and the rest for sleeping and waking. No function of ours has 2%.
Now a loop with time takes over operations that are 300 µs late, and a busy loop naps instead of being woken by each reply. The two were measured together,
on ten CPUs with one node at 42,000 a second, two runs each in turn: the generator went from 45 and 42 µs to 36 and 36, and the node from 75 and 67 to 66 and 63.
Lookups' p99 was 1.6 and 0.9 ms before, and 1.2 twice after. Writes' was 11 and 13 before, and 16 twice after, which we did not trace.

## Towards 40 µs

The goal was 40 µs an operation, so that eight CPUs could send 200,000 a second. **We did not reach it.**

These runs had four CPUs for the generator and six for one node, at 54,000 a second, which nearly fills the three loops. Other work shared the
machine's caches, and runs of one program differed by more than any one change gained. Each row adds to the one above it.

| | Whose | Generator, µs |
|---|---|--:|
| Before (1ed7a5ee) | | 50, 51, 53, 45 |
| A loop fires its clients' timers itself, and a page's list of rows is made once | The client's | 52, 48 |
| Each loop has its own recorder, and spins for a book's lock | The generator's | 50 |
| Replies are lent to callbacks (`Config.LendReplies`) | The client's | 48 |
| Requests are built in memory that is used again | The generator's | 45 |
| Only the links that are due are checked, and a book is searched from its end | Both | 47, 46 |

So all of it gave a little under a tenth, about half of that the client's. In profiles, allocation fell from 4.9% to 2.3%, and the checks of links from 2.2% to 1.0%.
The kernel has 46%, which includes the node's side of the loopback and the waking of its loop. The rest is cache misses, spread thinly. The largest is 7% to find a key's shard,
since one process holds 64 copies of the catalog. To share those would flatter the client, so we did not.

### What feeds a collapse

We overloaded three small nodes at 65,000 a second, and counted the tries that were not a call's first.

- **Not the retries.** We had guessed that every slow call would be sent three times. Extra tries were at most 5,900 in a second, and in most seconds under 200. They came in the seconds in which a client suspected a node.
- **The loops were full.** Under overload an operation cost the generator 61 µs, so three loops sent what they could, and fell 400 ms behind. A loop has no reserve once it passes about 18,000 a second.
- **Or they had lost their CPUs.** In another run they were 2.6 s late while they used only two CPUs of three. `perf` showed them off their CPUs for half of the time, 4 ms at a stretch.
  Compilers were running there at idle priority, which does not yield to processes in another of the kernel's autogroups.

We could not repeat the run at 140,000 in which only four loops were full, so its cause is still unknown.

### On 32 cores

Three runs of 3 s in turn at 150,000 a second, on 260,000 records, each commit with its own nodes. The host was short of CPU throughout, and the first four runs mostly show that. On a quiet one the CPUs wait about 2 s.

| | The CPUs' wait for the host, s | Answered | Sent late, p99 ms | Generator, µs |
|---|--:|--:|--:|--:|
| 1ed7a5ee | 202, 181, 97 | 116,000, 54,000, 119,000 | 881, 2,048, 219 | 71, 123, 67 |
| 61648073 | 207, 158, 101 | 86,000, 99,000, 149,500 | 1,270, 942, 7 | 82, 75, 51 |
