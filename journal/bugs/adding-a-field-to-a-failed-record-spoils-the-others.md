# Adding a field to a failed record spoils the others

- **Found by:** The test of the clients.
- **Seen:** Adding a field to a failed record overwrote other parts' refusals.
- **Cause:** The records in errors were not clipped.
- **Fix:** All bytes of a reply are clipped.
- **Test:** `TestNoBytesOfAReplyHaveSpareCapacity`.
- **Cost:** None known.
