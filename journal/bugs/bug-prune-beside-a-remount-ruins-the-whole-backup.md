# Bug: prune beside a remount ruins the whole backup

**Found by** the test of others' leads (`prune_beside_a_remount_ruins_the_whole_backup`).

**How it showed.** A prune stored files under a bare mount point, and deleted the old ones.

**Cause.** It never checked that its new files were there.

**Fix.** The folder is known by its id, and a prune saves a manifest only if every file that it names is stored.

**Test.** `TestAFolderIsNotUsedWhileItsVolumeIsAway` and `TestDoubts/lost_file`.

**Cost.** None.
