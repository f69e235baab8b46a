# Builds and resharding have writes refused on a busy lane

**Who found it.** The benchmarks of [builds](../indexes/backfill.md) and [resharding](../cluster/resharding-pace.md).

**Cause.** Bulk work keeps a least share of a lane, so that it ends under any load: a 25th for a build, and an eighth for resharding.
A build also begins with up to a quarter. If clients leave less, a queue stands, and admission refuses them.

**Test.** `TestBulkWorkHasNoWriteRefusedThatTheLaneCouldCarry` joins a real lane and its controller on a clock that work moves.
Its jobs spend all their time on the lane, where real ones also wait, so the loads below are not those of a real node.

**Fix.** [Patience with a familiar load](../cluster/one-scheduler.md#when-a-lane-refuses), which gives bulk work the time to fall to its least share.

**What we tried before.** Both kinds fell to a 25th whenever the lane had a standing delay of 0.6 ms. These are the writes refused in 20 s:

| Clients' load | No bulk work | A build | With that | Resharding | With that |
|--:|--:|--:|--:|--:|--:|
| 70% | 0 | 0 | 0 | 0 | 0 |
| 80% | 0 | 136 | 0 | 0 | 0 |
| 90% | 0 | 981 | 924 | 13,181 | 0 |
| 94% | 0 | 6,222 | 7,294 | 24,152 | 14,126 |
| 98% | 0 | 16,845 | 8,578 | 37,749 | 8,250 |

**We did not keep it.** It only moves the edge, and at half load the build ran 1,084 jobs for 1,977. To refuse nobody, bulk work would have to stop
altogether on a full lane, which would then never get the split that relieves it.

**A second trial** let no job follow until the lane had been idle for a quarter of the last one's time, or 1 to 2 s had passed.
[The patch](bulk-work-waits-for-idle-time.patch) ends the refusals of that test up to a load of 94%:

| Clients' load | Refused beside a build | Its jobs, and before | Refused beside resharding | Its jobs, and before |
|--:|--:|--:|--:|--:|
| 50% | 0 | 1,229 and 1,977 | 0 | 503 and 505 |
| 90% | 0 | 317 and 349 | 0 | 317 and 530 |
| 94% | 0 | 192 and 284 | 0 | 192 and 482 |
| 98% | 3,407 | 94 and 249 | 0 | 64 and 458 |
| 120% | 121,952 | 20 and 181 | 120,954 | 10 and 462 |

We did not keep it either. An overloaded lane's split ran 46 times more slowly, and real nodes showed no gain. `bench reshard` ran three
times each way on ten cores, at 39,000 operations a second, which was 120% of the rate that held the limits. Only one run of each
reported within the 100 s that we gave it: no request failed without the patch, and 129 with it. That is too few to call it worse.
