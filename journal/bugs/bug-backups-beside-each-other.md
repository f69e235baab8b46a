# A single backup ended a follower's holds, and a follower missed a lost file

**Who found it.** The test of the fixes to the backups.

**How it showed.** A plain run to a follower's place left a gap, and cost a dropped table its last writes. After one file had
gone, a follower cut on, and no later moment could be restored. `restore --table` gave a dropped table's records for the live
one's. Every second nightly run warned of lost changes.

**Cause.** Both kinds of run held under the manifest's id. Files were confirmed only before following. The last copy in the list
was taken for the latest. `Confirm` forgot the tables whose cursors `Release` was to clear.

**Fix.** A follower holds under an id of its own, which now lapses by itself even if a single run comes after it. It confirms its
files after every ten cuts, or more seldom if that is slow. The copy that ends last is chosen, and `Release` goes by the catalog.

**Test.** `TestRuns`. Each case failed without its fix.
