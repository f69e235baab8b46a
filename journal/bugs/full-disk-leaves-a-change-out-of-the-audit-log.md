# A full disk leaves a change out of the audit log

- **Found by:** A reading of what the documents admit.
- **Seen:** The drop that freed a full disk was only in the node's own log.
- **Cause:** An entry was tried once.
- **Fix:** Up to 256 KiB for each topic wait in memory, and are tried each second. To refuse the change would leave no way to free the disk.
- **Test:** `TestAChangeThatTheDiskRefusedIsWrittenOnceThereIsRoom`.
- **Cost:** A restart before there is room still left the entry only in the node's log.

So both files of changes now keep 64 KiB set aside beyond their ends, on Linux. On a full tmpfs, 50 of 50 changes were then
on disk at once, and none without it. `TestRoomIsSetAsideBeforeTheFirstChange` checks that the room is there.
