# Without the catalog, `status` called a node behind a broken link down

**How it showed.** Two of the catalog's three nodes were dead, and one link among the others was cut. `status` listed the node behind it as down, said that its shards had no leader,
and advised giving it up with the dead ones. `give-up` would have refused that.

**Cause.** Without the catalog a node asks each of the others itself, and did so only directly.

**Fix.** It asks those that it reaches by a detour over that (`inspectDetoured` in `frontend/survey.go`). It has no detour to a node that shares no shard with it until it has missed that one,
so such a node is shown as down once, and is found by the next `status`, unless over 16 are silent.

**Test.** `TestStatusWithoutTheCatalogHearsANodeBehindABrokenLink`.

**Cost.** A new request between nodes, in format 3.
