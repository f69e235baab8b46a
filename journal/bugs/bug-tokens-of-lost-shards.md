# Base shards took the tokens of shards that a restore had lost

**Who found it.** An outside test of 0.2.0.

**How it showed.** After a restore of all directories to before a split, a query of a partition or a local index took the token of a lost write, and
answered without it (5 of 5 runs). An import went on from its bookmark, and reported 100,000 records for a table that had 79,520.

**Cause.** A base shard judged only its own positions and its ancestors'. Any other passed as another shard's, and so did that of a child which only the
lost history had. Scans, an offline import's check and a standby's check rest on the same code.

**Fix.** A shard that is not sealed refuses the position of its own child. From data format 7 on, a table lists its former shards. A position at a shard
that is neither listed nor former is refused, once the catalog's leader has confirmed that the shard is not merely new.
The check of a load's token now also looks for a seal after its barrier.

These were weighed by reasoning, and not built:

| Option | Why not |
|---|---|
| Note the ids that each catalog era passes over, as for tables. The finder advised this. | A lost branch with an era of its own has ids beyond the gap about half of the time. Cancelled children need a second list, and only 64 eras are kept. |
| Put the shard's range into each token. | It is exact and needs no catalog. But it doubles a session's token, and the clients of 0.2.0 keep only 64 bits of an entry that they do not know. |
| Ask the table's other shards, as an index does. | Each leader would call every shard, and one that is stalled would stop the queries of all. |

**What remains.** Shards that were split or merged before format 7 are in no list. So for such a table, an unknown id counts as former if it is below that of
a child which the table had when the list began. A lost shard's id is there only if the table was resharded again after the restore, and before format 7.
The rule has no model in Spin.

**Cost.** A few bytes in the catalog for each former shard. A refused token costs a read of the catalog. After any power cut or restore, a node that cannot
reach the catalog answers `unavailable` to a query whose token names a shard that it has not heard of.

**Test.** `scenarios/lostshards_test.go`, `TestACutoverListsItsParentsAsFormerShards`.
