# Citus as a peer

MongoDB was the only sharded peer. Citus 13.6.0 runs on Debian's PostgreSQL 15, so `bench/peers citus` adds it, for an installation that is already there.

## The layout

There are three primaries with two standbys each, and a commit waits for one standby. Citus has no global index. So accounts are sharded by email and orders by merchant, as for MongoDB.
That is the easier layout: nothing keeps ids unique, a writer must know an order's merchant, and only a change of email crosses shards.
The faithful one would place both tables by id, keep two more tables as indexes, and commit most writes in two phases. It was not built.

## Tuning

A first trial was a copy of PostgreSQL's driver with default buffers, and sent each call to a random primary, so that two in three took a second hop.
The driver is now a second layout of PostgreSQL's. The primaries share that one's buffers, WAL and connections. Each call goes to the primary that has its shard,
by the server's own hashes, which are checked against the server at each start.

**A wrong guess:** that PostgreSQL's `force_generic_plan` would suit Citus. Every change of email then failed with "could not create distributed plan". With `auto`, none did.

These are single runs of 6 s, with 15,000 accounts and 50,000 orders, on a busy machine. They show that the driver is right, and are no benchmark. No answer was wrong, and both audits passed.

| Connections for writes | Offered a second | Slower lookup's p99, ms | Slowest write's | Server CPU, µs |
|--:|--:|--:|--:|--:|
| 72 | 2,000; 4,000; 8,000 | 1.0; 1.3; 1.6 | 15; 18; 26 | 730; 697; 569 |
| 320 | 2,000; 4,000; 8,000 | 0.8; 1.5; 1.2 | 13; 19; 18 | 697; 705; 592 |

The gain of routing was not measured by itself.

### Shards and plans

Each connection keeps a plan for each shard that it has met, so we tried fewer shards than Ledgerline has, and generic plans without changes of email.
Three CPUs of a busy machine ran the nine servers and the generator, so only the CPU means anything. The runs took 8 s, in this order.

| Server CPU, µs an operation | 30 and 64 shards | 3 and 12 shards | 30 and 64, generic plans |
|---|--:|--:|--:|
| 2,500 a second, overloaded, on 384 connections that had met few shards | 908 | 625 | 810 |
| 800 a second on 27 connections, after 10 s | 1,278 | 1,186 | 1,235 |
| The same again | 1,153 | 1,115 | not run |

Fewer shards were cheapest each time, though by little once the plans are made, so the driver has 3 and 12. Generic plans gain nothing that we can tell from noise.
The pools and `commit_delay` are those that served the most on PostgreSQL, and were not tuned for Citus. That needs a quiet machine.

## Where it can run

Neither Debian 12 nor conda-forge has Citus. We had it from its source on the machine that we worked on, and could not install it on the fresh one on which the other systems are compared.
