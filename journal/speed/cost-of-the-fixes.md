# What the fixes since 0.1.0 cost the main job

`ledgerline bench steady --rate 100000`, in turn with dd52f38e, on an otherwise idle machine of 32 cores (AMD EPYC).
The fixes were timed together, and not each by itself. Every run passed its audit.

| Commit | Seconds | µs an operation | Login p99, ms | Write p99, ms | Disk, GiB |
|---|---|---|---|---|---|
| dd52f38e | 30 | 143, 131, 128 | 2.27, 1.28, 1.27 | 26.2, 13.6, 12.9 | 6.6 to 6.7 |
| a9d5d360 | 30 | 136, 130, 132 | 1.40, 1.15, 1.26 | 14.8, 12.6, 13.0 | 6.8 to 7.0 |
| dd52f38e | 60 | 141, 130, 127 | 1.95, 1.18, 1.09 | 24.8, 29.1, 11.6 | 7.5 to 8.0 |
| 173efb86 | 60 | 135, 133, 130 | 1.22, 1.15, 1.09 | 15.5, 19.6, 23.4 | 13.6 to 13.7 |

The host withheld CPU in each first run of dd52f38e. Without those, the fixes cost about 3 µs, or 2%. That is inside the
range of the runs. The second long run of dd52f38e missed two limits on the writes' p99.

A later pair, of 60 s each, with CPU withheld in two runs of each commit:

| Commit | µs an operation | Login p99, ms | Write p99, ms | Disk, GiB | Runs within the limits |
|---|---|---|---|---|---|
| dd52f38e | 132, 133, 131 | 37.9, 3.52, 1.20 | 291, 39.7, 15.3 | 7.6 to 9.4 | 1 of 3 |
| afbeae5c | 133, 136, 137 | 4.38, 1.33, 1.99 | 115, 37.6, 31.9 | 13.7 to 14.6 | 0 of 3 |

That is about 3% more CPU. In the one quiet run of each, the writes' p99 was 37.6 ms against 15.3, which is not traced.

Disk use rose by 6 GiB. The ballast now grows with the write buffers, which probably explains it; that was not checked.

On the path are a digest of each write, pages from one reading, pooled write buffers, byte counts of the queues, and
four more syncs for each log segment. A file system that cannot reserve blocks pays two more syncs for each commit,
which was not measured.

## The writes' p99 again

Five more pairs did not repeat that difference. In each commit three runs kept the limits.

| Commit | µs an operation | Write p99, ms | Seconds that the CPUs waited for the host |
|---|---|---|---|
| dd52f38e | 140, 130, 130, 130, 128 | 43.5, 16.2, 170, 23.8, 17.4 | 23, 7, 24, 3, 2 |
| c3fd6cb3 | 136, 132, 131, 126, 132 | 66.0, 71.7, 14.1, 12.4, 15.8 | 12, 50, 1, 1, 2 |

Both made 310,000 to 380,000 flushes of the disk in a run. dd52f38e wrote 20,700 to 21,100 MiB, and c3fd6cb3 22,200 to 22,900.

## All the fixes

These include [the second sync](../bugs/bug-last-second-of-a-log.md), which by itself added about 3 ms to the writes' p99. The runs had 60 s.

| Commit | µs an operation | Login p99, ms | Write p99, ms | Seconds waited for the host | Runs within the limits |
|---|---|---|---|---|---|
| dd52f38e | 143, 136, 133 | 2.46, 1.73, 1.31 | 30.7, 23.7, 25.5 | 57, 49, 6 | 1 of 3 |
| e6f38f7c | 141, 137, 137 | 1.98, 1.89, 1.47 | 55.6, 34.6, 26.1 | 40, 51, 15 | 0 of 3 |

No answer was wrong. Disk use was 13.7 to 14.1 GiB, against 7.5 to 8.2.
