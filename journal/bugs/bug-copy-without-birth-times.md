# Copies on a file system without birth times became the cluster

**Found by** the test of what the documents admit. On ramfs, three old copies denied 20 of 40 confirmed records.

**Cause.** An empty identity fitted any file. So did any identity on such a file system, also that of a copy from elsewhere.

**Fix.** Two identities must have something in common. Where a file has none, the birthmark records the change time of an empty *twin*, which no copy can keep.
A `chown` alters that too, which is why we had never used it. So a twin that does not fit leaves the store unproven, and the marker may still vouch for it.
To refuse all such file systems, or to demand `adopt` after every power cut there, would have been simpler, and would have stopped clusters that work.

**Test.** `TestACopyIsNoticedWithoutBirthTimesOrInodes`.

**Cost.** There, a change of owner during a power cut needs `adopt`, and a renewal takes three more syncs.

**Where the change time is only that of writing,** a copy can keep it, and at first such copies passed too. Now the store is unproven at every start. The marker vouches for it after a restart, and after a reboot it catches up or needs `adopt`, which holds for one start.
`TestAStoreWithOnlyWriteTimesNeedsAdoptingAfterEachPowerCut` failed before. The cost there is an operator after each power cut, and at each start of `dev`.

**Where there are no times at all,** a copy reads exactly like the node's own disk after a power cut. We first had the node refuse to start there, and then only warn.
Both a refusal and a demand for `adopt` would break the independent test of power cuts, whose disk has no times, and on which a cluster must heal unaided.
So the twin now lies on the machine's own file system, under `$XDG_STATE_HOME`, in a folder that is named after the store's path. Where that cannot be had, the store is unproven at every start.

`TestACopyIsNoticedWithoutAnyTimes` now runs on such a disk, and failed before. The disk of `TestRealProcessesLosePower` has been given times, so that it tries the twins too.
The cost is a renewal at every commit, which such a file system was spared. The independent test passed, with 10,321 writes in 19 rounds. Other runs on the same busy machine had made 20,000 to 42,000.
