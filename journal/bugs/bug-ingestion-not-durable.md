# A power cut could lose a space that had been filled

**How it showed.** By reading what we assume of Pebble. `kv.Filler.Flush` promises durability, but `Drop`, `Fill`, `Flush` and a power cut lost the key 50 times of 50.

**Cause.** Pebble queues an ingested table that overlaps a memtable, and records that in its write-ahead log. We switch that log off.

**Options.** A flush of the engine after every ingestion would do, but would add a level-0 table for each 32 MB of every snapshot. `DisableIngestAsFlushable` has Pebble flush first, and only if there is an overlap. We took that. Its cost was not measured: a snapshot fills a new space, which no key of a memtable is in.

**Test.** `TestASpaceThatIsFilledAgainOutlastsAPowerCut` fails without the option.

No path to lost data was found. Only a salvage filled a dropped space, and it flushes before it deletes anything. The option is marked experimental, so the test must stay for each upgrade of Pebble.
