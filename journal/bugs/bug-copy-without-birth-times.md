# Copies on a file system without birth times became the cluster

**Found by** the test of what the documents admit. On ramfs, three old copies denied 20 of 40 confirmed records.

**Cause.** An empty identity fitted any file. So did any identity on such a file system, also that of a copy from elsewhere.

**Fix.** Two identities must have something in common. Where a file has none, the birthmark records the change time of an empty *twin*, which no copy can keep.
A `chown` alters that too, which is why we had never used it. So a twin that does not fit leaves the store unproven, and the marker may still vouch for it. A node refuses to start if the change time follows the time that a program sets.
To refuse all such file systems, or to demand `adopt` after every power cut there, would have been simpler, and would have stopped clusters that work.

**Test.** `TestACopyIsNoticedWithoutBirthTimesOrInodes`.

**Cost.** There, a change of owner during a power cut needs `adopt`, and a renewal takes three more syncs.

The disk of `TestRealProcessesLosePower` had no times at all, so the nodes refused it. It now has change times. It has no watermarks either, so the calls of its renewals are a moment of their own there.
