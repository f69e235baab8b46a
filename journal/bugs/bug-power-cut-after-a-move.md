# A power cut after a move lost acknowledged writes

**Found by** the test of recovery. After `cp -a` to other volumes, 100 acknowledged puts and a power cut, the identity and the tables were empty files, and no node started.

**Cause.** A node confirmed writes on top of files that nobody had synced. By reading, Pebble does likewise with a MANIFEST that a killed process left unsynced.

**Fix.** `datadir.Open` syncs each file and directory of the store, the MANIFEST among them, and the directories above, before it reads any. `syncfs` was not used, since it waits for other programs' writes too.

**Test.** `TestInheritedFilesOutlastAPowerCut`. The MANIFEST's case was not reproduced.

**Cost.** One `fsync` for each file at a start. It was not measured on a large store.
