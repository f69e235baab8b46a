# Bug: verify beside a prune calls a whole backup damaged

**Found by** the test of the tools for data (`verify_beside_a_prune_calls_a_whole_backup_damaged`).

**How it showed.** 12 of 443 checks of a whole backup found files missing.

**Cause.** The check kept to a manifest whose files a prune had deleted.

**Fix.** It begins again if there has been a prune, and so does a prune that another has overtaken.

**Test.** `TestDoubts/verify_beside_a_prune`.

**Cost.** None.
