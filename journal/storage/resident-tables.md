# Our own reads of Pebble's tables

**The problem.** On data larger than memory a get took about 100 µs of CPU and a scan of one value 165, where the kernel's part is 15.
[Each then changed threads twice](large-data-on-32-cores.md), and Pebble's blocks were half of all garbage.

**How we knew.** One node on three CPUs of a busy machine held 10 million records under a cap of 900 MiB, and answered 9,000 operations a second. `perf` showed no function of note.
A read opens an iterator and a reader of deleted ranges in each of seven levels, and finds each filter, index and block through the block cache. Nearly every step waits for memory.

## The options

| | |
|---|---|
| A larger block cache, or cgo | [Tried before](large-data-on-32-cores.md#what-each-change-gains-by-itself). They leave the steps as they are. |
| A fork of Pebble with resident filters | It saved a quarter in a trial, and we keep no forks. |
| `RWF_NOWAIT` under Pebble, in its file system | Pebble shares a failed read with all who wait for that block or table, and a file system cannot tell which caller may give up. Each try would also cost the whole 100 µs. Not built. |
| io_uring | The read would still have to be suspended inside Pebble. Containers often forbid it, and a plain `preadv2` already starts the disk. Not built. |
| **Reading the tables ourselves** | Chosen. Pebble still writes, compacts, recovers, and reads snapshots and long ranges. Its exported packages decode the footers, filters and blocks. |

## The design

`kv/resident` keeps each table open, with its filter, its deleted ranges and a flat index. It lists the tables after each ingestion, and before Pebble deletes one.
A list from before a compaction gives the same answers as one from after it, so nothing has to be in step with Pebble's compactions.

- **A get** searches each level's bounds, looks at one line of a filter, and reads one block into a buffer that is used again.
- **A scan within one value** merges the blocks whose lists have that value. It declines if a deleted range is in its way.
- **There is no block cache** on this path. The records' and the pages' caches above it have what is hot, and the page cache the rest.
- **Memory.** All this takes 0.9% of the tables' size, and may have five twelfths of the engine's memory. Beyond that the lowest level loses its filters, and then its tables go back to Pebble.
  Our first version opened tables until the budget was spent. New tables of level 0 would then have stayed out, and with them every read.
- **A try** reads with `RWF_NOWAIT`. A miss has set the disk to work, on all levels of a scan at once. The lane tries again after 150 µs, and doubles that pause. After seven tries, or for a read that is long or
  declined, a thread takes over as before. So every error of the disk is still met by a read that waits.

## What it gains

The node above, one run each, in µs for an operation:

| | Before | After |
|---|--:|--:|
| Scans ahead of time | 36.9 | 19.8 |
| Gets ahead of time | 24.1 | 12.7 |
| Waking readers | 5.5 | 0 |
| The collector | 5.1 | 3.2 |
| All | 195 | 168 |
| Garbage, KB | 19.0 | 9.7 |
| Operations that wait for a read | 0.46 | 0.25 |

Of the 32.5 that are left, 9 are the kernel's and 4 Snappy's. A thread's wake-up costs several times more on the larger machine.
