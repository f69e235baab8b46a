# Bug 11: refused changes filled the catalog

**How it showed.** The admin of one table dropped an index by a name of 2 MB, 90 times. Every node of the catalog ran out of memory, and again at each start (`refused_changes_fill_the_catalog`).

**Cause.** The refusal quoted the name, which made 8 MB, and the catalog logs and keeps its last 4,096 outcomes.

**Fix.** `schema.CheckAlter` refuses a malformed change, or a name of over 255 bytes, before anything is logged: that answer is the same at every try.
`api.Errorf`, which makes every message, keeps the two ends of one that is over 2 KB. So the outcomes take 8 MB at most, and base shards' refusals are bounded too.
A sibling: a decoded change points into its message, so a new table's name kept up to 2 MB of padding alive for the leader's term. The catalog now copies the change.

**Tests.** `TestAChangeWithAnOverlongNameIsNeitherLoggedNorKept`, `TestAMessageIsBoundedAndKeepsItsAdvice` and `TestTheCatalogKeepsNoPartOfACallersMessage`.

**Cost.** An overlong name is `invalid` instead of `not_found`, and a node's name may have 255 bytes at most.
