# Python timeout is wrong on a slow link

- **Found by:** The test of the clients.
- **Seen:** One client could not use its timeout, and the other overran it.
- **Cause:** A third of the timeout bounded the whole reply in one, and each read in the other.
- **Fix:** In both, that third bounds silence, and the deadline the whole.
- **Test:** `test_a_slow_reply_may_take_all_of_the_timeout_and_no_more`.
- **Cost:** None known.
