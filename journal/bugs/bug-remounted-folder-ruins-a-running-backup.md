# Bug: remounted folder ruins a running backup

**Found by** the test of the tools for data (`remounted_folder_ruins_a_running_backup`).

**How it showed.** After an unmount of three seconds, the manifest named files that lay under the mount point.

**Cause.** A write made the whole path again, and the backup kept its memory after the error.

**Fix.** Each call opens the folder once, and checks its random id. After any error the backup goes on only from the stored
manifest. Keeping the folder open would have made the volume busy. A backup also checks that its files are there before it says
that it is complete.

**Test.** `TestAFolderIsNotUsedWhileItsVolumeIsAway` and `TestDoubts/lost_file`.

**Cost.** One more sync for each file, and one listing for each run.
