# The final figures of 0.1.0

Every run was on a fresh virtual machine with 32 AMD EPYC cores, 128 GiB and one disk, which the servers and the
generator shared. Its host had other tenants. *Host wait* is the time for which the machine's CPUs together waited for
the host's, over a whole command. A few seconds is a quiet host. Every run that we made is here, in its order.

## The comparison

Three rounds of `bench/compare.sh` at 6d9b5984, with 6 s at each rate. No answer was wrong, and our audits passed.
[peers.csv](../results/peers-6d9b5984.csv) has every row. The host wait was 2.8, 1.4 and 4.5 s for this version and
07279f2b together, and 503, 13 and 7.7 s for the baseline, PostgreSQL and MongoDB together.

- **The capacity is 125,000 a second,** which held in two runs here and in all three below. The goal of 150,000 is
  missed: it held in none, 175,000 in one, and 200,000 in none. Writes break their limit first.
- At 200,000 the slower lookup's p99 was 5.7, 15 and 5.7 ms, and 1,593, 14,100 and no operations failed.
- At 30,000 our lookups' p99 is 0.51 times PostgreSQL's by the medians, and 0.71 against its best run. The goal was 0.5.
  The slowest write's is 1.35 times its own there, and 1.6 at 12,000. The goal was 1.5.
- At 12,000 and 30,000 an operation takes 9 to 10% more CPU than in 07279f2b, and at 60,000 17% more. That version's
  lookups there have a p99 of 30 ms, against our 1.

## The ways in, and three nodes against nine

At 6d9b5984, `bench sweep --duration 6s --warmup 2s --audit=false --rates ...`, on a new cluster for each flag. No answer
was wrong. The host wait was 3.2, 1.8 and 1.0 s for each round's runs with three nodes, and 0.4, 0.5 and 0.4 with nine.

| Rate | Flag | Slower lookup's p99, ms | Slowest write's | Server CPU, µs | Runs that held |
|--:|---|--:|--:|--:|--:|
| 60,000 | `--http` | 9.2, 2.5, 2.4 | 48, 13, 12 | 263, 235, 228 | 2 |
| 60,000 | `--dynamodb` | 24, 18, 14 | 136, 94, 68 | 284, 266, 264 | 0 |
| 60,000 | `--tls` | 0.94, 0.92, 0.97 | 9.2, 9.7, 10 | 194, 191, 192 | 3 |
| 60,000 | | 0.87, 0.86, 0.83 | 9.0, 9.1, 8.7 | 182, 184, 179 | 3 |
| 100,000 | | 1.2, 1.4, 1.3 | 11, 18, 19 | 129, 131, 127 | 3 |
| 125,000 | | 1.5, 1.3, 1.4 | 19, 11, 11 | 103, 105, 104 | 3 |
| 60,000 | `--nodes 9` | 1.1, 1.5, 1.3 | 9.7, 9.9, 9.5 | 188, 190, 190 | 3 |
| 100,000 | `--nodes 9` | 2.3, 2.8, 2.2 | 32, 48, 47 | 127, 129, 127 | 0 |
| 125,000 | `--nodes 9` | 6.1, 2.5, 2.1 | 52, 28, 24 | 125, 115, 114 | 1 |

By the medians TLS costs 1.05 times the Go client's CPU, HTTP 1.29 and DynamoDB's protocol 1.46. The goal was 1.5, and
one run of the last had 1.56. Three nodes hold more than nine.

## A lost node at 80% of the capacity

At 6d9b5984, `bench failover --rate 100000 --faults kill,freeze --warmup 2s --fault-at 6s --away 10s --duration 26s`.
The host wait was 1.3, 1.1 and 1.1 s. No answer was wrong, and the audits passed. **Every run missed the goal.**

| In the 10 s after the loss | Killed | Frozen | Goal |
|---|--:|--:|--:|
| The slower lookup's p99, ms | 20, 4.2, 3.1 | 14, 21, 23 | |
| The same before the loss | 1.2, 1.2, 1.1 | 1.7, 1.4, 1.4 | |
| Times the calm, for the lookup that grew most | 17, 3.6, 2.9 | 8.3, 15, 16 | 2 |
| The lookups' p99 in the worst second, ms | 259, 142, 157 | 195, 242, 250 | 100 |
| The slowest lookup, ms | 334, 189, 233 | 289, 334, 358 | |
| The slowest write, ms | 352, 191, 264 | 342, 383, 389 | |
| Failed or over 250 ms, % of the worst kind | 0.25, 0, 0.004 | 0.05, 0.48, 0.39 | |
| Seconds until the limits hold again | 1, 1, 1 | 2, 4, 3 | 3 |
| After the return: times the calm | 2.7, 2.4, 2.7 | 8.9, 3.3, 3.6 | 2 |
| After the return: the worst second, ms | 13, 8.4, 23 | 90, 12, 66 | 100 |
| After the return: seconds until the limits hold | 5, 5, 5 | not within 10, 4, 9 | 3 |

An error counts as a wait of 60 s, so the slowest waits show that no lookup or write failed in those 10 s.

## Checkouts

At f0eb0bfa, by [the earlier commands](../features/transactions.md#what-it-costs) with 64 clients, but for 8 s, and with six
CPUs for PostgreSQL's generator. The systems ran in turn. All audits passed, and no checkout of ours failed.

| Offered | | Made a second | p99, ms | Longest, ms | Server CPU, µs | Host wait, s |
|---|---|--:|--:|--:|--:|--:|
| 20,000 on skewed items | Ledgerline | 20,000 | 39, 19, 17 | 84, 54, 57 | 640, 581, 534 | 7.9, 1.4, 1.0 |
| | PostgreSQL | 14,230; 14,793; 14,723 | over a quarter failed | | 564, 537, 545 | 0.3, 0.2, 0.3 |
| 500 on one item | Ledgerline | 500 | 7.5, 8.4, 6.9 | 151, 152, 14 | 5,157; 5,502; 4,710 | as above |
| | PostgreSQL | 500 | 3.9, 4.9, 3.9 | 11, 25, 13 | 1,198; 1,005; 1,075 | as above |

## Bulk work

`bench/bulk.sh`, on 20 million rows with two indexes. The first run, at f0eb0bfa, had a host wait of 1,397 s, and our
time limit ended it before its restore was done. So we made a second, at 6d9b5984, which had a host wait of 3.4 s. Its
restored rows were exactly the imported ones.

| | First: rows a second | Server CPU, µs a row | Second: rows a second | Server CPU, µs a row | Goal |
|---|--:|--:|--:|--:|--:|
| `import` | 66,000 | 129 | 91,000 | 96 | 300,000 |
| `export` | 640,000 | 11 | 767,000 | 8.6 | 1,000,000 |
| `backup` | 1,166,000 | 5.7 | 1,419,000 | 4.9 | 1,000,000 |
| `restore` | cut off | | 222,000 | 33 | 300,000 |

**Only `backup` meets its goal.** The import kept 8.7 of the nodes' 21 cores busy, and the restore 7.2. So something
other than their total CPU limits both, and we did not find out what. Nothing ran beside them.

## A hot key

`bench/hotkey` at 6d9b5984, three times, each with a host wait under 0.1 s. Nothing failed, and every write to the
other keys of the shard was acknowledged. Offered three times its limit, the key kept its rate, and the refusals had a
p99 of at most 5.4 ms. **But the other keys do notice:** their p99 grows two- to eightfold, though it stays within 25 ms.

| Table | Increments a second | Their p99, ms | Other keys' p99, ms: calm | at the limit | at three times that |
|---|--:|--:|--:|--:|--:|
| No index | 16,026 to 16,035 | 19 | 1.2, 1.2, 1.5 | 5.4, 5.1, 5.5 | 6.2, 7.2, 8.5 |
| A unique index | 16,011 to 16,027 | 19 | 2.2, 2.1, 2.2 | 6.8, 6.1, 6.0 | 14, 12, 19 |
| Two indexes | 8,009 to 8,016 | 35 | 3.3, 3.2, 3.3 | 6.5, 5.6, 5.4 | 8.1, 6.8, 6.9 |

## A change feed

`bench/writecost -tables 'bare|feed'` at 6d9b5984, which makes three rounds. The host wait was 0.4 s. An insert took 83, 92
and 89 µs without a feed; 93, 98 and 83 with one; and 101, 105 and 92 with a reader too. So by the medians a feed adds
4%, or 13% when it is read, within the goal of 15%. The rounds differ by about as much. The 529,477 changes arrived with a
p99 of 47 ms, where the goal was 100.
