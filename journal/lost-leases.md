# An index node that has lost its leases

**The problem.** A zone of 300 machines was cut off for 20 s, at 100,000 operations a second. The elections were over in a second, but 8% of all requests went on failing for 14 s.
One of the ten remaining index nodes had made 631,747 reads at base shards, where the others had made 6,000 to 16,000.

A page whose sources have granted no lease checks each of its 50 rows. That is fifty times its usual work, and checks go ahead of everything else, since a lookup is waiting for them.
So once a busy node misses a few renewals, it is too busy ever to make one, and stays so after the cause has gone.

| Option | |
|---|---|
| Let fetches go ahead of checks | Not built. The queue was in the network, where we have no priorities. |
| Longer leases | Not built. A dead index shard holds writes up for as long as a lease lasts. |
| A new leader holds its pages, for up to 300 ms, while a tenth of its leases are missing (c45453b) | Built first, and removed. It covers only a term's start. On 12 machines a page then waited 200 ms for leases that were lost with their leaders, and 137 more for its checks. |
| **Such pages take turns** (chosen, 729d65d) | At most four pages of a shard check more than eight rows at once, and identical queries share one. A page that waits starts afresh, so it has nothing to check if the leases are back. A turn ends after 50 ms, so that a source which is down holds up nobody else. |

| On the same 300 machines | Failed during the cut | Failed at its healing |
|---|--:|--:|
| Before (baf1904), 100,000 a second | 101,505, over 17 s | 1,005 |
| With turns, 87,500 | 0 | 991 |
| With turns, 100,000 | 3 | 831 |

That is one run before and two after, which also had the [smaller searches](scale.md#a-catalog-that-could-not-recover). So we have not shown which of the two changes did it, or that the first run's collapse would have come again.

**The price.** While many leases are missing, a shard makes at most four wide pages for each round of checks, which is some hundreds a second. Before, it tried to make them all.

**Wrong guesses.** We first suspected this storm of checks behind a stall of 420 ms as leaders returned, and built the hold for it. That stall was [the client's](client-failover.md#a-connection-that-a-partition-has-swallowed).
We then removed the hold as useless, and met the real storm on the next larger cluster.
