# Pacing a backfill, at first

Each figure here is one short run with 9 nodes.

| | Idle, rows a second | Under 20,000 ops/s | Lookup p99, before → during |
|---|--:|--:|--:|
| Read the entry and its tombstone before each write; rest 8 times a chunk's duration (22 busy cores, 1.5 million rows) | 206,000 | 51,000 | 4.4 → 39 ms |
| Read only if something newer can be there; rest 16 times (32 cores, 1 million rows) | 338,000 | 38,000 | 9.4 → 16 ms |

The two rows are from different machines, and changed two things at once. A chunk says at which LSN it was read, and an index shard knows the highest version that it has from each source. If that is no higher, there is
nothing to compare with, which is nearly always so.

Each lane paces its own scans by whether it has clients. On 300 machines that was not enough (`scale.md`): nothing bounds a build as a whole.
