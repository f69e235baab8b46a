# Loading by sorted tables

**The problem.** On 32 cores a restore made 222,000 rows a second and an import 91,000, with 7 to 9 of the nodes' 21 cores busy.
Quillmart's 6.4 billion rows would take 8 to 20 hours, and every large test waited minutes for its data.

On four busy CPUs the old load already made 221,000 a second, without indexes. So its limit was not CPU. A lane had three
loads of 128 KB under way, each for a whole round of the log. The leader checked each record on its lane, and every replica
encoded each row there, and read for each one that was out of order.

| Option | |
|---|---|
| Ship Pebble's own files, as CockroachDB does | Not built. Each key begins with its space's id, which differs from replica to replica. And a file is durable at once, while the rest of a space is durable only at the next flush, so a crash would leave a state of no commit. |
| Send tables beside the log, and log only their names | Not built. It would save the log's bytes, about half of all that are written. But a follower that lacks one needs a new way to catch up, and so do restarts, old disks and give-ups. |
| **A sorted table in the command** | Chosen. The leader makes it beside its lane, with every read. A replica copies it once into its write buffer, where it needs no sorting. There is no new rule for Raft or for crashes. |

A table has its rows' version, and rests on what the shard held when it was made. So a shard at first made one at a time, and the command does nothing
unless it gets exactly that LSN. Loads are 512 KB now, and the client sorts each shard's records first.

## Imports

An ordinary import needs a request id, claims and a change for each line. A table that serves nobody needs none of them, so
`table create --offline` makes one as a restore does. The indexes are built afterwards, which also checks uniqueness.
We did not switch an empty table to that state unasked, since an application may be about to write to it.

Of lines with one key the last must win, also if a try of an earlier batch arrives late. Giving each row its line's number as its
version would do, but not for several files. A mark for each importer would have to pass through splits. Instead an import asks the
shard for its latest version before each batch, and the batch replaces only records up to that one. A late try then finds only later ones.

The command's one parser of JSON, which read a file twice, then set the pace: 92,000 rows a second on those CPUs. Lines that are
each one object are now checked side by side, which made 166,000.

## Builds, splits and copies

Figures here are single runs with 3 million rows, on four CPUs that three nodes shared with other work.

| | Before | After |
|---|--:|--:|
| A restore without indexes: µs of the nodes' CPU, and bytes written, for a row | 11.6; 2,260 | 5.3 to 7.6; 1,500 |
| An idle build of every row, and of half of them: µs a row | 6.2; 4.5 | 5.0; 3.2 |
| An idle split of 24 shards into 48: µs a row, and seconds | 14.1; 15.5 | 10.9; 12.6 |
| `BenchmarkCopy`: filling, against reading in the same run, MB/s | 362; 486 | 708, 686; 652, 674 |

- **A build's chunks** were already sorted and packed once, at their source. Applying them was a sixth of a build, and must go entry by entry wherever a change may have
  overtaken one, so we left that. But parts had at most 512 entries, for the clients' sake, and with 68 index shards only 120. Each paid for a call and a round of the log.
  Chunks now double up to eightfold while neither the source's lane nor any destination's has clients, and while they are quick and memory is ample.
- **A split's children** get records as a table. Results and undo records still come as rows, since their keys change on the way.
- **A snapshot's blocks** were such tables already, and now share the code. Two goroutines compress them, so the sender's one thread is the limit.

Chunks at first grew also beside a strained follower, which a test of the simulation caught.

`bench/bulk.sh` with only a million rows in 270 shards, on those CPUs, once: an offline import with both indexes made 86,000 rows a second for 27 µs each,
and an ordinary one 32,000 for 89. So few rows mostly pay for the first, small chunks of each shard.

## On 32 cores

A quiet machine, with 21 CPUs for three nodes and 11 for the command. The rows, shards and indexes are those of `bench/bulk.sh`, but only 8 million rows. 8770a6f1 and
8ecc4c40 ran in turn, three times each. The later one also has the new scheduler, and the log's single sync, so the gains are not these changes' alone.

| Thousand rows a second (µs of the nodes' CPU) | Before | After | Target |
|---|--:|--:|--:|
| Restore, with both indexes | 187, 208, 212 (29 to 36) | 237, 234, 233 (25 to 27) | 1,000 |
| A third index, on the idle cluster | 944, 768, 779 (9.7 to 11.2) | 1,492, 1,126, 1,320 (7.4 to 9.0) | 3,000 |
| Offline import, before its indexes | | 393, 294, 338 (9.0 to 9.2) | |
| Both indexes, straight after that | | 466, 461, 540 (16 to 18) | |
| Together | 91, in an earlier run of 20 million | 212, 178, 206 | 800 |

**Every target is missed,** and the restore gained only an eighth. We had guessed that larger loads would fill the idle cores, but about six of 21 are busy, as before. The import
is no quicker there than a restore on four CPUs here, and two builds after a load take over twice as long as one does later. Both point to the disk and to the engine's backlog, but we
did not measure either. Moving a large replica was not timed.

## Why the cores were idle

The nodes' own counts of waits told it: the longest in a restore was `engine_behind`, at 2,500 job-seconds. A flush had one writer, which rested three quarters of the time for the
sake of lookups that did not exist. Once the buffers were strained, bulk work got a twenty-fifth of its time. For twelve of 38 seconds the nodes used three to five cores.

| Change | Reason |
|---|---|
| A node without clients flushes on all its cores, and no writer of tables rests | The cause above |
| Such a flush gives each large family its own tables | A table with a space's position in it overlaps all earlier ones. In a test 90% or more of the loaded bytes now go straight to the last level, against 10%. Importing 3 million rows into 14 shards, the engines wrote 902 bytes a row against 1,268, which is each replica once. |
| A shard has three loads under way, if their ranges of keys lie apart | Each expects the next LSN. If one does not take its own, the others miss theirs and are made again. |
| A restore reads up to 48 files, from several stretches of the list | A backup reads 16 shards at a time, so 16 workers only ever loaded about 16 shards. |
| A table is compressed in the log | Below |
| An import parses a line once, and its shards go on to the next batch by themselves | The command's CPU fell from 10.6 µs a row to 8.1, on four busy CPUs. |
| An index shard without clients counts a quarter of a chunk's bytes for its pace | By arithmetic, and not by a run: the busiest merchant's shard would have held the build of a billion records for over five minutes. |

One run each on the quiet machine, with the same 8 million rows. We did not time the changes singly, and the last came after these runs.

| | Thousand rows a second | µs of the nodes' CPU | Bytes written for a row | Target |
|---|--:|--:|--:|--:|
| Restore with both indexes, at 7545b99f | 210 | 32.6 | 4,700 | 1,000 |
| Now, with S2, while a node was profiled | 338 | 26.5 | 3,010 | |
| With S2, read by the nodes | 338 | 27.4 | 2,570 | |
| **Now, with zstd** | **377** | 26.2 | 2,110 | |
| A third index: before; now | 1,273; 1,217 | 8.8; 9.4 | 710; 790 | 3,000 |
| Offline import with both indexes: **void**, since the host withheld 595 CPU-seconds | 134 | 50.5 | 2,790 | 800 |

The bytes are the kernel's count for the processes, which we suspect of exceeding what the disk took. **Every target is still missed.** The records now arrive in about 8 s, or at a million a second. Then
come 3 s in which the index shards are made, and 10 s of building on 11 to 14 cores. **Builds gained nothing.**

Of a node's CPU, flushes took about a quarter, the lanes a quarter, reading chunks and compactions an eighth each, and applying chunks 6%. So we did not build "builds by Ingest", which could save only a part of that last.

**A move.** `bench large` loaded 28 million orders into one shard in 83 s, which is 337,000 a second against 88,000. Our time limit then ended it before its rebuild had, so **7 GB is still not timed.**
On four CPUs of a busy machine, with its files in memory, one replica of 2.1 GB moved at 131 MB a second, which would be 53 s for 7 GB. Reading eight chunks at a time instead of two made it 148. Those are single runs, so we did not keep it.

## Loads that grow with the cluster

The next test puts a billion records on 64 small machines in about 20 minutes. That is only 13,000 rows a second for each, so what counts is that no single process handles them all.

**A restore.** Nodes that are started with `--restore-from` take shares of it: a stretch of the files of records, and one in so many of the changed keys.

| Question | Choice |
|---|---|
| Who names the bucket? | The node's own command line, and the request has only the backup's id. A place in the request would let an admin send nodes to any address or path, and credentials or a key would have to travel. |
| How do later changes override a file? | Each share reads all changes. Loading the files first and the changes over them would need deletes in loads, and a late try could then bring a record back. Spans in the manifest would help only new backups, and not with the mixed file that each cut writes. |
| What if a node fails? | Its share goes to another, and at last to the command. So only the command ever decides that a backup is damaged. |

So the records scale and the changes do not. We have run this only with three nodes on one machine.

**The benchmark.** Each part of `bench load --restore-load` takes one span of hashes, and finds its ids by hashing all. Blocks of ids in turn would save that, but each part would then send
small loads to every shard, out of order. The parts wait for each other through the shards' counts of records.

An oracle took 40 bytes for each open order, or 19 GB for a billion records. Beyond `--tracked-orders` it now keeps the oldest and each merchant's newest, and never closes the rest.
Updates still reach those, or the cache would flatter the run. **A full page that skips such an order goes unnoticed until the audit.** A later run had every part read all open orders, which `--state` spares.
Each part's audit still scans all accounts.

## What is left

- **Builds** are half of a restore. A source's first chunks are small, and each is a command at every index shard: about 160,000 commands for these 12 million entries. Two indexes of a restore are also made one after the other.
- **Snappy** was 17% of a small node's CPU in a restore. Pebble's quicker MinLZ would be a change of the stored format.
- **Tables still go through the log.** With zstd that is about a third of the bytes. Sending them beside it needs the new ways to catch up that the first table names.
- **An import reads its file twice,** since a malformed one is refused before anything is written.
