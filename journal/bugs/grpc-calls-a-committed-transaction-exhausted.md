# gRPC calls a committed transaction exhausted

- **Found by:** The test of the clients.
- **Seen:** A committed transaction got RESOURCE_EXHAUSTED.
- **Cause:** Its answer passed the 4 MiB that gRPC's libraries take.
- **Fix:** Shards count the answer before the commit, against `max_reply_bytes`. Before format 5 the caller gets `outcome_unknown` instead.
- **Test:** `TestEveryProtocolTellsWhatBecameOfLargeWrites`.
- **Cost:** A caller with a raised limit must now say so.
