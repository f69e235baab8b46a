# Export fails over ten megabits

- **Found by:** The test of imports and exports.
- **Seen:** An export of 20 MB failed after a minute and 78 MB.
- **Cause:** Sixteen pages shared the link, and timed out together.
- **Fix:** A transfer begins with two calls at once, adds one for each quick call, and halves them after a slow one. A timeout is doubled. Backups and restores do the same.
- **Test:** `TestAnExportTakesLittleLongerThanItsLinkNeeds`.
- **Cost:** Three round trips pass before sixteen calls are under way, and a dead shard slows the transfer of the others.
