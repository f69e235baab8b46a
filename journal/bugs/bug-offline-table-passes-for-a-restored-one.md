# An offline table passed for a restored one

**Found by** an outside test of 0.2.0, with no fault.

**How it showed.**
- With `--offline`, a local index on `-likes` or `tags[0]` was accepted, and held nothing. A local index cannot be changed, so the import had to be repeated.
- After a table was dropped and loaded again offline, every session that had written to the old one got `invalid` for good: "a token is from before the table was restored".
- An offline table could be dropped in spite of its protection.

**Cause.** An offline table has an `Origin`, as a restored one has, and four places asked only whether there was one. The fourth chose the older rule for comparing text.

**Fix.** They ask `topology.Restored`. It costs nothing.

**Tests.** `TestAnOfflineTableIsNotTakenForARestoredOne`, `TestOnlyARestoredTableRefusesTheTokensOfAnEarlierOne`.
