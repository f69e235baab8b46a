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
