# A full disk leaves a change out of the audit log

- **Found by:** A reading of what the documents admit.
- **Seen:** The drop that freed a full disk was only in the node's own log.
- **Cause:** An entry was tried once.
- **Fix:** Up to 256 KiB for each topic wait in memory, and are tried each second. To refuse the change would leave no way to free the disk.
- **Test:** `TestAChangeThatTheDiskRefusedIsWrittenOnceThereIsRoom`.
- **Cost:** A restart before there is room still leaves the entry only in the node's log.
