# Each era of the catalog deleted tokens, progress and retired names

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** After a power cut with old disks, a planned switch lost 53 of 120 orders, and `promote` claimed every write. A dead backup left the metrics. A retired name could be used again, and a retry then counted twice.

**Cause.** A whole catalog deleted the rows from `k` to `t`. Three kinds had since been given letters in between. A follower that found no tokens took that for a pass.

**Fix.** One table lists the kinds of row, and the deletion and a test go by it. Below format 7 the range stays, since all replicas must apply alike. Tokens name their cut, and a table without one is restored again.

**Cost.** A standby that had a power cut under 0.2.0 restores its tables once. Names that were freed stay free.

**Test.** `TestAnEraReplacesTheObjectsAndKeepsEveryOtherKindOfRow`, `TestEveryKindOfRowIsListed`, `TestAStandbyWithoutTheTokensOfItsLastCutDoesNotPassForWhole`.
