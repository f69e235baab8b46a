# Restore fails over ten megabits

- **Found by:** The test of the backups.
- **Seen:** A restore of 20 MB failed after two minutes and 150 MB.
- **Cause:** On a full link a leader seems silent now and then. Each load was then sent to both followers every few milliseconds, as a probe.
- **Fix:** A call of over 16 KB that its leader has is a probe only once in 4 µs for each byte, or once a second, plus the time for which a shard may hold it. Loads are paced as an export's pages are. Counting moving bytes as life was tried first, and did not help by itself.
- **Test:** `TestALargeCallIsSeldomCopiedWhileItsLeaderIsOnlySuspect`.
- **Cost:** A client with only large calls may find the successor of a frozen leader up to a second later, or two in an import or a restore.
