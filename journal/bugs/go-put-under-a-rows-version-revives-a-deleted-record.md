# Go put under a row's version revives a deleted record

- **Found by:** A test of what the documents admit.
- **Seen:** A put under an index row's version brought a deleted order back.
- **Cause:** Such a row has version 0, which a shard takes for "absent".
- **Fix:** `IfVersion(0)` is invalid in every kind of write. HTTP and the command keep 0, since their rows show no version.
- **Test:** `TestNoWriteRestsOnTheVersionOfARowThatHasNone`.
- **Cost:** Go programs that meant "absent" must say `IfAbsent`.
