# A fetch from a replica without a vote could stall

**How it showed.** By reading only. If the asker's log ended in a term that the lender never had, the lender began at its own applied entry. The asker may have dropped that entry, or have all of the 256 KB that follow it. It then asked the same for ever.

**Cause.** The question named only the end of the asker's log.

**Fix.** It names where each of its terms ends, back to its applied entry. From that the lender finds exactly where the two logs part (`replica/lend.go`).

**Test.** `TestALenderFindsWhereTwoLogsPart`, on random pairs of logs. The stall itself was not staged.

**Cost.** One field of the question, in format 3.
