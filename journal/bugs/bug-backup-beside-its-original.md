# Backups that were started beside their originals took their place

**How it showed.** Backups of two of three nodes were started on other machines of the same network, as a rehearsal. The originals stood by, and 30 of 30 later writes were denied, with a clean `status`.

**The cause.** The later start always superseded the earlier, even one that ran on a current disk. Two copies were then a majority of old disks.

**The fix.** Before it serves, a node looks for another process with its store: where its view has it, at its peers, and where those have it. If one answers, it exits and says why. A hung original does not answer, and is fenced as before.
A peer that had last seen the copy also dialled its address for good. It now tries the listed one in between.

**The test.** `TestABackupDoesNotStartBesideItsOriginal` and `TestAPeerIsFoundAgainWhenACopyOfItHasGone`.

**The cost.** A node that has moved starts up to a second later if its old address is silent. Originals that are all down or out of reach cannot object: that is a restore.
