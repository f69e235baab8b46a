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

A table has its rows' version, and rests on what the shard held when it was made. So a shard makes one at a time, and the command does nothing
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
