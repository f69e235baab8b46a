# Bug 51: a snapshot needed room beside the state that it replaces

**How it showed.** A node whose disk was 55% full fell off the log. Its snapshot filled the disk, was thrown away, and began again, for ever (`rebuild_needs_room_twice`).

**The cause.** The old state was kept until the new one was whole.

**The fix.** That of [bug 50](bug-50-full-node-never-recovers.md): once the snapshot has filled the disk, the old state goes, if a majority has everything without it. So does one that was kept after a failed consistency check.

**The test.** `TestASnapshotNeedsNoRoomBesideTheStateThatItReplaces`.

**The cost.** The part of the snapshot that had come is sent once more.
