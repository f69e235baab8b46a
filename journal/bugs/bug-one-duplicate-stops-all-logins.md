# One duplicate after a restore stopped all logins and sign-ups

**Who found it.** The test of what the documents admit.

**How it showed.** Lost writes left two records with one unique value. The rebuilt index then served nothing until an operator had
mended them.

**Cause.** A shard of a rebuild counted as validated only with no shared value.

**Fix.** From format 5 it logs its validation together with the list, and the index becomes ready. Claims needed no change, since
they refuse any value that has an owner (`model/validation.pml` begins with shared values too). While the list is not empty, a
lookup of a value with two entries is `unavailable`, and resharding waits. `status` names the index until all are mended. Records
that cannot be indexed still hold the whole rebuild up.

**Test.** `TestAUniqueRebuildServesTheValuesThatAreNotShared` was the expected failure.
`TestAUniqueRebuildThatServesListsItsDuplicatesUntilTheyAreMended` has the catalog's part.

**A trial for unindexable records.** The rebuild's scan passed over them. The index then served, but gave one email two owners:
a record whose long key made its entry too large had it, and one with a short key could claim it.
`TestARecordThatAUniqueRebuildCannotIndexKeepsItsValue` shows that. Passing over only the records that have no valid value would
not do so. It was not built, since the index would be ready with a gap, and the catalog would have to go on listing them.
