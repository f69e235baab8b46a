# Seed 81001390 was audited while two machines were still cut apart

**Who found it.** The review of the known bugs, in new schedules at dd52f38e.

**How it showed.** "The lag is not healthy after every fault was healed": one page of the audit had no lag.

**Cause.** An error of the simulation. The healing at 104.60 s ends a fault that ends by setting a disk back and cutting its
machine off from another, here until 110.85 s. Such a cut also drops detours, by design. The two shared no shard, so the cluster
settled, and the audit began at 109.85 s. But one led an index shard and the other its source. The index leader asked the source's
followers, and searched for a detour eight times, and rightly said that it did not know its lag. We first suspected the router,
since a trace shows only the frames that arrive.

**Fix.** The audit waits for the faults that the healing begins, as each later act already did. It demands the same.

**Test.** With that change the seed passes at dd52f38e, and its trace is the same until the audit. No seed is kept, since any
change shifts them.
