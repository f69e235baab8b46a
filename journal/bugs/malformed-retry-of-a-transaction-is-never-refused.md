# Malformed retry of a transaction is never refused

- **Found by:** The test of rights and bad input.
- **Seen:** A malformed retry got `outcome_unknown` for good.
- **Cause:** In a table that had been made again, any refusal became doubt.
- **Fix:** What no table would take is refused as it is.
- **Test:** `TestARetryIsInDoubtOnlyIfAnEarlierTableCouldHaveTakenIt`.
- **Cost:** None known.
