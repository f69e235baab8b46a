# The first comparison, with PostgreSQL and Cassandra

This measured 067629a. [bench/README.md](../../bench/README.md) has the current comparison.

One generator sends each system the same mix, on the same schedule, and checks every answer in the same way.
[docs/workloads.md](../../docs/workloads.md) has the mix, the limits and the method. Every system keeps three copies, and syncs two before
it acknowledges a write.

The figures on this page are from one client, and from before lookups became one round trip. [The later runs](../results/round-trips.md) have 64 clients, but only two rates.

![The p99 of the slower lookup against load](../results/p99.svg)

Waits are in milliseconds: the median run, and in brackets the worst. Where a column covers several operations it shows the slowest.

| System | Offered, ops/s | Runs within the limits | Lookup p50 | Lookup p99 | `token_list` p99 | Order writes p99 | Email writes p99 | Server CPU, µs/op | Wrong answers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| ledgerline | 4000 | 3 of 3 | 0.77 (0.88) | 2.7 (3.2) | 1.7 (2.3) | 5.6 (6.2) | 7.3 (7.6) | 1442 | 0 |
| ledgerline | 12000 | 3 of 3 | 0.9 (0.97) | 3.6 (4.4) | 2.7 (2.9) | 7.9 (8) | 9.3 (11) | 650 | 0 |
| ledgerline | 20000 | 3 of 3 | 1 (1.2) | 2.8 (5) | 2.4 (4.5) | 7.1 (9.9) | 9.7 (14) | 406 | 0 |
| ledgerline | 40000 | 3 of 3 | 1.4 (1.6) | 4.6 (6.2) | 4.3 (5.5) | 11 (15) | 15 (21) | 258 | 0 |
| ledgerline | 60000 | 2 of 3 | 1.7 (2) | 6.3 (8.3) | 5.6 (7.2) | 15 (23) | 21 (33) | 205 | 0 |
| ledgerline | 70000 | 2 of 3 | 1.8 (2.7) | 7.3 (12) | 5.8 (10) | 17 (34) | 24 (49) | 188 | 0 |
| ledgerline | 80000 | 0 of 3 | 1.9 (2.5) | 7.1 (14) | 5.8 (11) | 19 (38) | 26 (54) | 192 | 0 |
| ledgerline | 100000 | 0 of 3 | 2.1 (3.5) | 9.7 (138) | 8.7 (56) | 27 (errors) | 37 (errors) | 170 | 0 |
| ledgerline | 130000 | 0 of 3 | 2.9 (4.7) | 17 (errors) | 14 (205) | errors (errors) | errors (errors) | 140 | 0 |
| postgres | 4000 | 3 of 3 | 0.44 (0.46) | 0.88 (1) | 0.64 (0.71) | 2.7 (5.3) | 2.9 (5.2) | 559 | 0 |
| postgres | 12000 | 3 of 3 | 0.49 (0.52) | 1 (1) | 0.7 (0.77) | 2.9 (3.1) | 3 (3.3) | 294 | 0 |
| postgres | 20000 | 3 of 3 | 0.59 (0.65) | 1.3 (1.6) | 0.96 (1.2) | 3.6 (4.5) | 3.9 (4.5) | 266 | 0 |
| postgres | 30000 | 3 of 3 | 0.67 (0.68) | 1.8 (2.2) | 1.2 (1.6) | 5.7 (6.8) | 6 (7.1) | 250 | 0 |
| postgres | 40000 | 1 of 3 | 0.73 (0.89) | 2.5 (4.6) | 1.8 (3.4) | 27 (33) | 26 (33) | 257 | 0 |
| postgres | 50000 | 1 of 3 | 0.76 (1.4) | 3.3 (9.8) | 2.4 (6.2) | 28 (219) | 27 (218) | 239 | 0 |
| cassandra-3 | 4000 | 0 of 3 | 2.6 (2.7) | 6.3 (6.9) | 6.4 (6.4) | 9.2 (9.9) | 90 (92) | 3795 | 0 |
| cassandra-3 | 8000 | 0 of 3 | 2.5 (2.5) | 6 (6) | 6.3 (6.7) | 12 (32) | 93 (95) | 2279 | 0 |
| cassandra-3 | 12000 | 0 of 3 | 4 (4.2) | 17 (21) | 19 (22) | 32 (33) | 93 (97) | 1960 | 0 |
| cassandra-3 | 16000 | 0 of 3 | 461 (481) | 1020 (1028) | 590 (729) | 586 (598) | 1139 (1229) | 1694 | 1 |
| cassandra-3 | 20000 | 0 of 3 | 2245 (2376) | errors (errors) | errors (errors) | errors (errors) | errors (errors) | 1581 | 0 |
| cassandra-6 | 2000 | 0 of 2 | 5.9 (13) | 16 (46) | 16 (53) | 16 (54) | 83 (102) | 11723 | 73 |
| cassandra-6 | 4000 | 0 of 2 | 6.5 (18) | 19 (79) | 22 (91) | 26 (80) | 79 (159) | 6124 | 202 |
| cassandra-6 | 6000 | 0 of 2 | 9.2 (136) | 30 (1114) | 36 (918) | 38 (922) | 97 (1827) | 3948 | 297 |
| cassandra-6 | 8000 | 0 of 2 | 15 (281) | 62 (1368) | 66 (1139) | 65 (1114) | 148 (2212) | 3249 | 1135 |
| cassandra-6 | 12000 | 0 of 2 | 91 (3768) | 569 (errors) | 561 (errors) | 467 (errors) | 729 (errors) | 2345 | 742 |

The raw lines are in [results/peers.csv](../results/peers.csv). The machines were virtual, with 32 AMD EPYC cores, 128 GiB and one
disk, on hosts with other tenants. The servers and the generator shared one, over loopback, and the data fitted in memory. Each rate ran
for only 6 s, or 8 to 10 s for Cassandra. Ledgerline (067629a, 9 nodes) and PostgreSQL ran with `--duration 6s --warmup 2s`.

- Ledgerline and PostgreSQL ran in turn, on one machine. **Cassandra did not:** its results are from some hours earlier, on other machines of the same kind.
- Each of Ledgerline's nodes had three CPUs of its own, which [about halves its p99 at a light load](wake-ups.md). We did not try that for the peers.
- The host was short of CPU in the first run of each: summed over the cores, Ledgerline waited 113 s for it and PostgreSQL 39 s, against about 2 s in the others.
  Only in that run did Ledgerline miss the limits at 60,000 and 70,000.
- At 130,000 a second Ledgerline refuses some writes, and in that first run at 100,000. Refusals count as errors. Offered 130,000, it answered 122,000.
- A sweep's first half minute is spent growing the heap, which [delays lookups](garbage.md). So 12,000 looks worse than 20,000.

## Where we lose

- **On one machine PostgreSQL is quicker at every rate that both ran.** At 20,000 operations a second the p99 of its lookups is 1.3 ms and ours 2.8, and
  that of its order writes 3.6 ms and ours 7.1.
- **It is cheaper at light loads**: 294 µs of CPU for each operation at 12,000, where we take 650. At 40,000 both take about 258.
  In these short runs we keep the limits to a higher rate, 70,000 against its 30,000, in two runs of three or more. But see below for how much its ceiling varies.
- **PostgreSQL does more.** Its indexes are never behind, so it needs no tokens, and it has joins and interactive transactions, which we lack.
  If one machine holds your data and takes your writes, use it.
- **An email costs us two replicated writes**, a claim and then the commit, and is the first to break our limits. Closing an order costs one and a round trip. PostgreSQL needs one for each.
- **Cassandra has no leaders**, so no request of its waits for an election. These runs have no failure in them, and do not show that.

## Later runs, and larger clusters

The table above is from before lookups became [one round trip](../results/round-trips.md) and nodes began to [share their packets](packets.md).
The second took a third off the CPU of an operation on one machine. On 27 machines at 100,000 a second it took the packets from 18 to 11, and the slower lookup's p99 from 40 ms to 17,
where a program that only sends the same messages has 13. At 60,000 a second, in one run each, a killed node [did not show in that p99](../results/packets.md#a-machine-fails), and a frozen one raised it to 62 ms for a second.

In the latest runs on 32 cores, with 64 clients on a slow machine, Ledgerline held our limits at 12,000 a second and missed those for writes at 50,000.
In the table's runs of 6 s it held our limits (10 ms for lookups, 25 for writes) up to 70,000 a second in two of three, and up to 40,000 in all. The goal is 200,000.
[For ten minutes](../storage/churn.md#on-32-cores), in one run each, 70,000 held with a p99 of 4.4 ms. At 100,000 the p99 was 6.4 ms, but sign-ups took 27, and 0.03% of operations were refused.
Before leader leases, with a node killed or frozen at 42,000 a second, the lookups' p99 over the next 10 s was [at most 10 ms](baseline.md#the-final-code), and no operation failed. A kill now [waits out a lease](leader-leases.md), of up to 125 ms.

[docs/capacity.md](../../docs/capacity.md) has the runs on many machines.

## Reading the peers' figures fairly

**PostgreSQL 15** has a primary and two standbys, and sends all reads to the primary. No checkpoint falls in a run, which flatters it.
We tried six settings on smaller data and kept the one that served the most
([results/postgres-tuning.csv](../results/postgres-tuning.csv), named by read connections, write connections and `commit_delay`; the host
was short of CPU during the first two). It stopped at 53,000 operations a second with cores to spare. A separate driver, in Java, stopped at
43,000 on the same kind of machine, but had reached 83,000 at 170 µs each on another. So the ceiling depends much on the machine.

**Cassandra 5.0** uses a materialized view for the pages, lightweight transactions for the emails, and quorum reads and writes.

- It keeps the limits at no rate, but on three nodes up to 8,000 a second that is mostly for one reason: its p99 for emails is about 90 ms.
  We think that is the back-off of the transactions that our mix races. Without those two operations, two runs of three would hold at 8,000.
- Its CPU at the lowest rates is too high. They come first in a sweep, when the JVMs are probably still compiling and the load is still being compacted.
- Its "wrong answers" break our promises, not its own. With six nodes a view's replica is often on another node than the table's, and is updated after
  the acknowledgement: pages list orders that were just closed, and lack one that was just made. With three nodes we saw that only when it was overloaded.
  Since it reports no lag, its pages may lack anything of the last 2 s unless a token was due.
- Six JVMs are too many for 32 cores, so read those rows for their wrong answers and not for their speed. They had only 100,000 accounts and
  300,000 orders. A third run timed out, and in the slower of the two the host was short of CPU.
- It is spared two costs: a writer knows an order's merchant and time, and an old email is released after the acknowledgement.

The scripts of that time, `bench/sweep.sh` and `bench/compare/`, are in 4f2335ca. [b829bca.patch](../results/b829bca.patch)
gives the generator of b829bca `--clients`, the floor, `--record-bytes`, `slow` and the newer `failover`.
