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
not do so. 
**Records without a value are passed over since.** A list or a map in an indexed field, or a value that is too long for any key, is nothing that a login could name or a sign-up could take.
So the gap shows in no answer, and the rebuild's scan goes on (`PassesOver`). From format 7 it lists them with the records of another type. A write that keeps such a value is `invalid`, and a resharding fails over it and says so.
`TestAUniqueRebuildServesBesideARecordThatItCannotIndex` was the expected failure.

**A regression of that fix.** At first only a rebuild passed over them, and nothing listed them. A tester found that the primary then ran on with a clean `status`, while no standby could build the index,
and `promote` failed. So the unique builds of restores and standbys pass over them too (`TestARestoresUniqueIndexListsARecordWithoutAValue`). Such a build waits for the last report of each scan that is reported at all, so its list can lack the records of a silent shard.

**Still open** are records that hold a value: one of 3 KB or more beside a long key, two at one path, or the sound elements of a bad list (`TestAUniqueRebuildPassesOverNoRecordThatHasAValue`).
To serve beside those, the index would have to keep values that have no entry, and hear when they are let go.
