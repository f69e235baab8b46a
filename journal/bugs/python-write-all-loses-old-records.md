# Python write_all loses old records

- **Found by:** The test of the clients.
- **Seen:** About 700 of 1,000 deletes had no old record.
- **Cause:** Cut replies were taken as final once the time was up.
- **Fix:** The clock starts again whenever records come. A result that stays cut is `OutcomeUnknown`, with its id.
- **Test:** `test_write_all_fetches_old_records_for_as_long_as_some_come`.
- **Cost:** None known.
