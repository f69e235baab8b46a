# A table that had served took loads again

**Who found it.** An outside test of 0.2.0, by reading. The test below showed it, and it was not staged on a real cluster.

**How it showed.** If the catalog alone went back to before `table open`, the table was offline again. An import then replaced what clients had written since.
The same held for the end of a restore, whose loads would bring deleted records back.

**Cause.** A shard logged any later definition, and a catalog's new era makes each of its definitions a later one.

**Fix.** A shard that has served logs such a definition as that of a table which serves, and so refuses loads. `table open` puts the catalog right.
To refuse the definition, as with one that would lift a seal, was the first idea. The catalog would then wait for good for whatever it changed next.

**What remains.** The child of a merge takes its parents' oldest definition. If one of them has itself gone back to before the opening, the child may take loads.

**Cost.** None.

**Test.** `TestAShardThatHasServedTakesNoLoadThoughTheCatalogLosesItsOpening`.
