# An era's jump fell short of the lost branch

**How it showed.** In random restores, twice in 2,250 seeds: a shard never finished a move again. By reading it would also have built no new index, and would have seemed to have logged the fence of any drop.

**Cause.** An era jumps over the versions that a lost branch may have used. But that branch may have had eras of its own. As a rule some view shows that. Here only a replica's log did, since its backup was made before its node had saved the view.
The shard then took every plan and definition for older than its own.

**Fix.** A leader reports a plan's version that is beyond its view, as it did a table's. The catalog begins an era beyond any such version.

**Test.** `TestACatalogOutrunsTheVersionsThatAShardHasFromALostBranch`.

**Cost.** One field in format 3, and one more era in that case.
