# Python async call swallows its cancellation

- **Found by:** The test of the clients.
- **Seen:** Cancelled tasks went on writing.
- **Cause:** Before Python 3.12, `asyncio.wait_for` can drop a cancellation.
- **Fix:** Reads and connections are timed without it.
- **Test:** `test_a_call_ends_whenever_it_is_cancelled`.
- **Cost:** None known.
