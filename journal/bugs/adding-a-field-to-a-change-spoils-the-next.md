# Adding a field to a change spoils the next

- **Found by:** The test of the clients.
- **Seen:** Adding a field to a change overwrote the next change.
- **Cause:** Its capacity reached to the end of the message.
- **Fix:** All bytes of a reply are clipped. The test fills every field, and found one that the first fix had missed.
- **Test:** `TestNoBytesOfAReplyHaveSpareCapacity`.
- **Cost:** None known.
