# The Raft log

**The problem.** A busy node logs about 80,000 entries a second for 140 replicas, and every write waits for a sync. Nearly all
entries are never read again. We found no maintained Go library for a log that many groups share.

**The options,** under that load: four lanes, each with 20 entries of 300 bytes every millisecond, on ext4 in a virtual machine
that others were using. The ranges are over three runs of 6 to 8 s (`BenchmarkAppend`). CPU includes the load's own timers.

| | CPU for each entry | Written for each entry | Median wait | p99 |
|---|---|---|---|---|
| Keys in a synced Pebble (commit fdf7b98) | 8.0 to 9.5 µs | 780 B | 520 to 630 µs | 1.4 to 3.2 ms |
| Own log, appending | 4.9 to 5.5 µs | 470 B | 480 to 630 µs | 0.8 to 28 ms |
| Own log, overwriting zeros written 1 MB ahead | 3.9 to 5.6 µs | 830 B | 230 to 310 µs | 1.6 to 4.3 ms |
| Own log, overwriting a dropped segment | 3.6 to 4.7 µs | 530 B | 220 to 280 µs | 0.5 to 1.3 ms |

The last two byte counts are from later runs, for the reason given under wrong guesses.

**The choice** is the last two rows: zeros until the log has its full size, and old segments from then on. A sync that changes a
file's size also commits the file system's journal, which doubles the median. Zeros make the p99 worse than plain appending did
in its good runs, but only during a node's first gigabyte. Padding by 64 KB, 256 KB and 1 MB gave the same p99 within the noise.
Preparing whole segments ahead would need a second goroutine, and would give each of 900 idle nodes a large file.

A log of our own also lets Pebble run without one, so a record is synced once and not twice.

**Decisions that follow from reusing files.**

- One sync is one frame, and the next is written only after it. So a bad frame with a successor is damage, and a bad last frame
  is a torn write. With a frame for each lane's batch, one sync could tear in the middle and look like damage. What follows from damage is in [damage](damage.md).
- Each use of a file has a random salt. Its number would do against stale frames, but a client could store a forged frame in a record.
- A marker file drops segments in one step. Without it a missing first segment looks like a dropped one.
- Recovery writes the last frame again before it syncs, since Linux marks pages clean after a failed sync.

**How we know that it works.** `TestAgainstModel` fails the disk at random steps, recovery included, and then cuts the power. We
broke the code in eight ways (five syncs removed, a fixed salt, a replay rule, an early release), and the tests failed each time.

**Wrong guesses.** The first benchmark showed 9,000 bytes written for each entry of 300. The device's own counters showed no such
thing: Linux had cached each megabyte of zeros as one large page, and charged the process for all of it at every sync. Padding
now goes in pieces of 16 KB. We also expected `O_DIRECT` to save CPU. A 12 KB sync cost 50 to 65 µs of it either way.
