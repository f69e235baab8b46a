# One key's scans kept a lane for seconds, and its forwarded reads killed a node

**How it showed.** On three nodes of 256 MiB, one key with 3,000 to 5,000 requests open on a native connection:

| Attack | Before | After |
|---|---|---|
| Gets of 390 KB, with `next_hop` naming the node itself | 1,492 MiB | 229 MiB |
| One update of such a record, repeated and forwarded, which returns the record | 964 MiB | 224 MiB |
| Scans of 1,000 small records | another key's puts took 2.6 s at the median, and its shards lost their leaders | 35 ms, and none failed |
| Scans of 390 KB records | its worst call took 4.8 s, and 23 were refused | 37 ms, and none was |

Each figure is of one run of 6 s on a very busy machine.

**Cause.** Requests were bounded by their count and their own size. But all the reads of one barrier ran in one event, whatever each cost. And an answer to another
shard's call was charged to nobody: it piled up on the link, which then dropped Raft's frames too, or before the lane that was to take it. A page's checks had no account at all.

**Fix.** A lane times the work for gets, scans, pages, checks, writes and their repeats. Beyond 2 ms of reads in a row, or 4 ms of writes in a turn, the rest waits in a fair queue by account (`sched/share.go`).
Admission counts that wait as delay, and spares the accounts that are not behind. Reads for a node wait while its link is congested with large answers, and on a full link such an answer gives way to `overloaded`, or a write's to `outcome_unknown`.
The receiver charges it until its lane has taken it (`host/endpoint.go`, `host/receive.go`).

**Tests.** `sched/share_test.go`, `host/answers_test.go`, `scenarios/sharing_test.go`, and two more attacks in `TestTheShopIsServedAndTheNodesKeepWithinTheirMemory`. The simulation postpones such work by chance.

**Cost.** Two readings of the clock and two closures for each request, not measured. A large answer names its account, as part of format 3.
