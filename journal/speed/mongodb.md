# MongoDB as a peer

**The problem.** PostgreSQL is not sharded, so it does not show what a user who has outgrown one machine would otherwise get.
Sharded MongoDB does, if it is given the model and the settings that suit it.

## The model

MongoDB's indexes are local to a shard, and a unique index must begin with the shard key. That leaves two models.

| | A login | A page | A sign-up | A change of email |
|---|---|---|---|---|
| Shard by id, with a second collection of emails | Two reads | Asks every shard | A transaction | A transaction |
| **Shard accounts by email, and orders by merchant** | One shard | One shard | One insert | A transaction, if the account moves |

We chose the second, which is better for everything in our mix. It gives up reads by id alone, which the mix lacks.

## The settings

Compression between the servers is off, since they talk over loopback. The driver's and the routers' pools are filled ahead
of the load. The data is loaded in batches, and flushed before the first run. We did not measure these one by one.

These are one run of 6 s for each cell, of 7.0.34 on 28 of 32 cores, at 4e36aa3b:

    RATES=2000,4000,6000,8000,12000 bench/compare.sh mongodb -- FLAGS

A cell has the p99 in ms of the slower lookup, of the slowest write of an order, and of a change of email.

| Shards, routers, connections | 2,000 a second | 4,000 | 6,000 | 8,000 | Answered of 12,000 |
|---|--:|--:|--:|--:|--:|
| **3, 3, 100** | 5.7, 9.0, 38 | 5.9, 12, 44 | 7.9, 18, 73 | 11, 24, 106 | 10,564 |
| 2, 1, 100 | 4.3, 8.6, 38 | 4.2, 12, 60 | 4.7, 23, 61 | 11, 303, 381 | 9,464 |
| 3, 1, 64 | 3.6, 7.6, 35 | 4.2, 23, 47 | 7.7, 60, 91 | 18, 391, 447 | 8,285 |

We kept the first, which answered the most, although the host was busiest during its run: the CPUs waited 28 s for it,
against 5 and 9. The second has quicker lookups up to 6,000. Offered 16,000, the first answered 7,500 and timed calls out.

**No setting kept the limits at any rate.** At low rates the one cause is the change of email, which is 1% of the mix.
Without it, the first two held 6,000 a second. No answer was wrong.

**What we do not know.** An operation cost the servers 2,100 to 5,300 µs of CPU, ten times PostgreSQL's or more. We did not
profile that. The build is conda-forge's, with tcmalloc, and MongoDB's own may be quicker. conda-forge's builds of release 8
are debug builds, so that release was not measured.

[The same machine](../results/peers-4e36aa3b.csv) also ran the other systems once.
