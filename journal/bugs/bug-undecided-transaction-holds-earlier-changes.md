# An undecided transaction held up the changes before it

**Who found it.** The list of known bugs (C4).

**How it showed.** While a transaction's home was down, a reader that was behind got nothing from that transaction's other shards.

**Cause.** Every answer waited for the prepared branches, so that it could say that it had everything.

**Fix.** After 100 ms such a reader gets the changes up to the shard's horizon, and is told that there are more. Later changes
still wait, since the transaction may come before them. So do snapshots, backups and new readers.

**Test.** `TestAFeedGivesTheChangesBeforeAnUndecidedTransaction`.
