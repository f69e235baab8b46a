# An old client's export repeated rows after a merge

The test of what the documents admit found it.

**How it showed.** 900 records gave 1,132 lines.

**The cause.** That client's request for the next former shard looks like a new scan.

**The fix.** A shard that came of a merge refuses it.

**The test** is `TestAScanByShardGoesOnInItsOwnShardAndIsRefusedInAnother`.

**The cost.** A Go client of data format 3 cannot scan such a table.
