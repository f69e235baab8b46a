# A large transaction at a split stopped its keys for good

**Found by** the test of resharding. At 128 MiB a split hung in 7 of 8 runs, and `status` listed no problem.

**Cause.** A pull never divided a commit, and its parent could not reserve twice 12 MB.

**Fix.** A pull may end inside a commit. One that times out gets twice the time, and `status` names a step whose pulls
keep failing. The first version let a round wait out the longer timeout, which kept back the other parents' last rows
and failed `TestAMergeThatWaitsForOneParentAnswersReadsOfTheOthers`. A round now goes on after a second.

**Test.** `TestAChildWithLittleMemoryFollowsACommitOfAnySize`, `TestASplitEndsThoughEachPullTakesSeconds`.

**Cost.** Dividing needs data format 5. Until then only the charge is capped.
