# A drop in doubt took the next table, after it had been made again

**How it showed.** An independent test of the clients found it on real processes, with one node paused for some seconds. A drop ended in `outcome_unknown`, and its caller dropped again, as the error advises. It then made the table anew and wrote to it.
The node woke and passed the first drop on, which took the new table with its records. That happened to 8 of 367 such drops by the Go client, and to 16 of 24 by the Python client behind a slow proxy.

**Cause.** An id lasts for one call. The second call had another, so the first was never decided, and it named its table by name alone.

**Fix.** A client first reads the catalog, and sends its version as `seen_version`. If the same change has been decided on that version or a later one, the request shares that outcome and does nothing.
That is true of both callers, since the two calls were open at once. It holds for every kind of change, and leans on no clock. A request is refused if such an outcome may have been forgotten.

| Option | Verdict |
|---|---|
| Refuse a drop whose id is older than the table | It leans on clocks. |
| The client uses the id in doubt again | A later drop that is meant would get the old answer, and the command has no memory. |
| Name the table's id | That covers drops of tables, but not of indexes, nor creations. |

**The fix's own bugs.** An independent test of it found three.
- Changes were compared by a fingerprint of 64 bits, which can be inverted. A table's admin made an index whose change stood for its own revocation, which then succeeded and did nothing. They are now compared by SHA-256 (`TestNoChangeStandsForAnotherThatHasItsFingerprint`).
- After 4,096 changes that moved no version, new ones were refused as too late. Every 1,024th now moves it (`TestChangesThatMoveNoVersionHaveNoNewOneRefused`).
- The Go client waited only 1.5 s for the catalog (`TestAChangeWaitsItsWholeTimeForTheCatalog`).

A revocation is never refused so, since no flood may stop one. So after 4,096 further revocations a late one can still take a new key of the same name.

**Tests.** `TestAChangeThatWasAskedForAgainDoesNothingWhenItArrives`, `TestALateDropIsRefusedOnceTheOneThatOvertookItIsForgotten`, `TestAChangeNamesTheCatalogAsItIsNow`, and Python's `test_a_drop_that_was_made_again_spares_the_next_table`.

**Cost.** A change takes one more round trip, in which Python lists the tables. While the catalog is down it is now `unavailable`, and was `outcome_unknown`. The request and the kept outcome have new fields, in format 3.
A caller of plain HTTP must send `seen_version` itself, or keep to one `request_id`.
