# An embedded time sorts by its zone

- **Found by:** A tester. Only the name of its case was kept, so the test was written from that.
- **Seen:** A struct that embeds a `time.Time` was stored with its zone and a varying width.
- **Cause:** It inherits MarshalJSON, which went ahead of our own spelling.
- **Fix:** The method is tried with three times. If it spells them all as the inherited one does, the struct is stored as any time is.
- **Test:** `TestAnEmbeddedTimeIsStoredAsAnyOtherTime`.
- **Cost:** Stored values keep their old spelling until they are written again.
