# Where the lookups' tail came from

**The problem.** The store answered 100,000 operations a second, but held the limits only to about 20,000, and its lookups' p99 was 6 ms
at 12,000. We had blamed the kernel's scheduler ([wake-ups](wake-ups.md)). That was part of it, and not the largest.

Unless it says otherwise, each figure is one run of `ledgerline bench sweep`, 4 to 6 s, with 9 nodes and 260,000 records, on 23 to 31 cores of a
machine with other tenants. Equal runs differed by a factor of two or more in p99, so only the large steps below mean much.
[baseline](baseline.md) and `bench/README.md` have the repeated runs, the latter on the full data.

| Step | Login p99 at 12,000 | At 50,000 | µs/op at 12,000 |
|---|--:|--:|--:|
| The start (f3651dd) | 8.1 to 8.6 | 14.5 at 40,000 | 880 to 920 |
| The same, after 25 s of warming up | 3.2 | | 853 |
| 1. The heap is touched ahead of use | 2.9 to 9.5 | 8.6 to 28 | 850 to 1,010 |
| 2. Clients use framed connections | 4.1 to 13 | 12 to 369 | 780 to 1,010 |
| 3. Lookups overtake writes; futex wake-ups | 3.9, 4.5 | 20, 22 | 860, 900 |
| 4. The loop's thread is not locked | 1.9, 2.7 | 4.3, 5.9 | 640 |
| The same without step 3's overtaking | 4.4 | 22 | 814 |
| 5. One more look before sleeping | 1.6, 1.8 | 11, 12 at 90,000 | 550 |

The rows for steps 1 and 2 are muddied by a bug of step 1, found later: it sometimes touched all of a node's memory, during the run.

**1. First touches.** `perf sched` at 12,000 showed only 35 waits over 1 ms in a second, but 305 *runs* over 1 ms. A tenth of all CPU was the
kernel zeroing huge pages: 3 to 5 ms each, on whichever lane allocated. A node's heap may grow by 512 MB between collections, so at a light load
a short benchmark never left that phase, and neither does a node in its first minute. Now a goroutine touches them first (`budget/huge.go`).
It stays 8 s ahead of the heap, so an idle node touches little. Our earlier finding that "no collection is worse" had been this too.

**2. Framed connections** (`framed`, `server/framed.go`). A gRPC stream cost a request two goroutines' wake-ups at each end. Now the caller
writes to the socket itself, and the node's loop reads and answers. The median login went from 1.02 to 0.89 ms and from 0.95 to 0.77 in two pairs of runs, and the generator
from 168 to 135 µs an operation. The price: a second carrier for the same messages, and no HTTP/2 proxy between a Go client and the nodes.

**3. Lookups first** (`lane.Hurry`, `lane.Yield`). A lookup passes three or four lanes' turns, and each turn is mostly writes. Now every step of a
lookup is urgent, and a turn yields to such events every 150 µs: between events, and between replicas in a tick or a flush. Writes keep at least half of
the time. The price is more, smaller frames. The simulation yields at random points, since this reorders messages.

**4. A locked thread.** The loop had locked its thread in order to ask for short time slices, which [wake-ups](wake-ups.md) kept "on weak evidence". It was
harmful: three runs of three were several times better without. We think that each preemption and each sleep cost a hand-over between threads.

**5. Arming the alarm.** A saturated loop went to sleep after every cycle that had lasted over 200 µs, and was woken at once. That took a tenth of its CPU.

**What the tail is now: collections.** At 100,000 a second on the full data, a second in which no node collects has a login p99 of 4 ms, and others 10 or more. A node
marks for about 20 ms in every 3 s, and a request passes three to six nodes. Runs of 16 to 20 s, each node on its own CPUs, two of each unless one figure is given:

| | Login p99, ms | |
|---|--:|---|
| As it is | 8.7, 9.8; later, on a busier host, 14, 17 | |
| Three times the headroom | 17, 17 | Quiet for longer, but each collection and each growth of the heap hurt more. |
| Nearly twice the headroom | 10.7 | |
| And all nodes collect at the same instants of the wall clock (12c0d57) | 13, 15 | We expected one spike in 4 s, too short for the p99. It was one spike, and twice as high. Removed. |
| 4 or 5 threads instead of 6 | 13, 57; 12, 42 | Within the host's noise. |
| Memtables of 256 MB, to compact less (90,000 a second) | 20, against 9.7 | Twice the memory, and the same CPU. |

Next: allocate less. An operation makes 16 KB in 220 objects, over a third of them in the Raft library. ([garbage.md](garbage.md) goes on from here.)

**Not built.**
- *A login in one hop,* by a client that remembers whose email it is. The base leader must still confirm itself, so it is four messages in a row, as now.
  And the p99 belongs to the emails that a client has not seen.
- *Never sleeping under load* (20 empty cycles, not 3): one run better, one worse.

**HTTP** goes through `net/http` and the node's own client, which is about six more wake-ups. With a throwaway generator on a similar mix, at 12,000 a second:
login p99 8.7 ms before these steps and 4 to 5 after, at about 850 µs an operation. At 40,000 it was between 10 and 200 ms, at 420 to 500 µs.
