# The Go client answered by its old copy of the catalog

**Found by** an outside test of 0.2.0, with no fault.

**How it showed.**
- An inexact `ScanCount` went on counting an index after its drop, and by the old `where` after it had been made again.
- A client that ran through the upgrade from format 5 never heard of format 6. Its default scans missed rows that moved, and its `Inexact` queries were refused as exact ones.

**Cause.** A client's copy is read again only when something is refused. A census works out an index's rows from scans of the table, which named no index, so no shard could refuse them. And to do without a feature gets nothing refused either.

**Fix.**
- From format 7, a census's scans name the index and the identity of its rows, and a base shard refuses them unless it has that. Below format 7, each call of a census reads the catalog first.
- A dispatcher whose copy lacks the format for exact scans reads the catalog before it begins one, and before it takes `Inexact` from a query that has a cursor. It goes by the feature and not by the newest format,
  so that the scans of a cluster at format 6 need no catalog.

We did not make clients poll. That only shortens the time for which they are wrong.

**Cost.** Below format 7 a census, and below format 6 the first page of an index's scan, take one more round trip and wait for the catalog if it is down. A client that has run through the upgrade from format 5 still
asks for no attestations until something has it read the catalog. That costs its lookups a round trip, and no answer.

**Tests.** `TestACountGoesByNoDefinitionThatHasBeenDropped`, `TestAScanThatAssumesAnIndexIsRefusedUnlessTheTableHasIt`, `TestACopyFromBeforeAnUpgradeMakesNoScanInexact`, `TestACopyFromBeforeAnUpgradeLeavesAQueryInexact`.
