# Bug 46: shared pages leaked memory at each election

**How it showed.** After a few elections under reads of a spread value, an idle node counted tens of megabytes against an application, and refused it until a restart (`shared_pages_leak_memory`).

**Cause.** Identical queries share a request that the shard makes up. The host did not know of it, so nobody ended it when the term did, and its reservation stayed.

**Fix.** The shard hands such a request to the host (`Adopt`), which ends it like any other: at its deadline, when its callers have gone, or with the term.

**Tests.** `TestASharedPageGivesItsMemoryBackWhenItsTermEnds` and `TestAnAdoptedRequestGivesItsMemoryBackWithTheLeadersOthers`.

**Cost.** A shared page takes one more of its shard's 8,192 places.
