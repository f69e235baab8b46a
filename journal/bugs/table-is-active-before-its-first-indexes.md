# Table is active before its first indexes

- **Found by:** A test of suspicions from reading the code.
- **Seen:** A waiter saw ACTIVE, and its first query was refused.
- **Cause:** Every table that was not being dropped was ACTIVE.
- **Fix:** The catalog marks the indexes that come with a table, which is CREATING until they are ready.
- **Test:** `TestATableIsCreatingUntilItsFirstIndexesAreReady`.
- **Cost:** Format 5.
