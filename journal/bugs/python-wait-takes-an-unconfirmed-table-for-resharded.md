# Python wait takes an unconfirmed table for resharded

- **Found by:** A test of suspicions from reading the code.
- **Seen:** The wait ended at 2 of 16 shards.
- **Cause:** It ignored `unconfirmed`.
- **Fix:** It goes on while that is set.
- **Test:** `test_a_table_that_is_unconfirmed_is_not_taken_for_resharded`.
- **Cost:** None known.
