# A table that had served took loads again

**Who found it.** An outside test of 0.2.0, by reading. The test below showed it, and it was not staged on a real cluster.

**How it showed.** If the catalog alone went back to before `table open`, the table was offline again. An import then replaced what clients had written since.
The same held for the end of a restore, whose loads would bring deleted records back.

**Cause.** A shard logged any later definition, and a catalog's new era makes each of its definitions a later one.

**Fix.** A shard that has served logs such a definition as that of a table which serves, and so refuses loads. `table open` puts the catalog right.
To refuse the definition, as with one that would lift a seal, was the first idea. The catalog would then wait for good for whatever it changed next.

**Merges.** The child of a merge takes its parents' oldest definition. If that parent had itself gone back to before the opening, the child took loads over the other parent's writes.
We had listed that by reading. Our first test of it passed, since of equally old definitions the child takes the first, and the test had set back another.
From format 7 a parent says whether it or an ancestor has served, and the child then takes no loads.
To have the child serve would need no new field. But a table that is opened during a merge may get its change feed in the same step, and the child would take writes that the feed lacks.

**Cost.** A flag in a shard's state.

**Tests.** `TestAShardThatHasServedTakesNoLoadThoughTheCatalogLosesItsOpening` and `TestAChildTakesNoLoadIfOneOfItsAncestorsHasServed`.
