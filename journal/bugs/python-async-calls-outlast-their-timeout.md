# Python async calls outlast their timeout

- **Found by:** The test of the clients.
- **Seen:** Calls with a timeout of 1 s took 9 s.
- **Cause:** The wait for a turn was never counted.
- **Fix:** It counts once a call ahead has timed out.
- **Test:** `test_the_wait_for_a_turn_counts_only_behind_calls_that_time_out`.
- **Cost:** After one timeout, the overdue calls of a large gather all fail.
