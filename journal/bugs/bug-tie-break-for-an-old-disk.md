# An old directory won a tie-break, and undid confirmed writes

**Found by** the test of recovery, on real processes of 0.1.0.

**How it showed.** A is demoted. B is moved to a copy of its directory, and confirms writes with C. C dies, B is started on the directory that it left, and A returns. Then 23 of 40 gets returned an overwritten value, often even after C was back.

**Cause.** [A tie-break](../recovery/tie-breaks.md) let B go on with A, unless the catalog knew of a later incarnation of B. But incarnations are random numbers, which the catalog ordered by arrival. It took the old one for the newest if it had been down while that one first ran, or if later ones had pushed it out of a list of eight. The model had one copy and one reboot, and a catalog that knew their order.

**Fix.** No tie-break is asked for, granted or used. An old disk then needs C, which knows its successor. A recovery still allows for a tie-break that 0.1.0 granted. Until their upgrade, nodes of that version can still grant and use one among themselves.

**Rejected without a trial.** A longer list does not help with an incarnation that was never recorded. Counting incarnations, or listing a disk's ancestors, fails because an earlier snapshot knows nothing of what its original did later.

**Cost.** If a machine dies while a partner is demoted, their shards wait for it or for one `give-up`, as they did before 0.1.0. That was measured then as 5 to 7% of calls, after three such deaths among 300 processes. In return, a reboot beside a demoted voter no longer needs the catalog.

**Tests.** `model/forks.pml` forks any one disk at any moment, and reboots either branch up to three times. It holds, and breaks with `-DTIE`. `TestADeathDuringAnOutageIsNamedAndOneGiveUpEndsTheWait` replaces a test that demanded the tie-break, and so does S3 of `test/outside`. The planted bug `demoted-voter-counts-in-a-tie` lets B count A.
