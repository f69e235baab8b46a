# Updates before a power cut stop all sign-ups

**Found by** the test of the fix for [a dark machine](bug-dark-machine-stops-all-sign-ups.md), on nine processes.

**How it shows.** Records of 32 KB were updated 200 to 340 times a second, on four shards. That fed an ordinary index, and changed no email. Then a few machines lost power, and one stayed dark. It held neither the catalog nor the unique index. After 45 s none of 30 accounts with a fresh email was taken, and a login that found nobody was `unavailable`, in 3 of 3 runs. With under 2 MB of updates a shard it did not show in 9 cuts.

**Cause.** The unique index logs a checkpoint that moves without mutations only every 5 to 20 s, and asks for a testimony from there. `Testify` reads one feed, which ends after 1 MiB of the change log, or 4 MiB of large entries. Other indexes' entries count. If more is left, it gives no testimony. The source is stalled, so the checkpoint never moves. The test below shows the missing testimony; the rest is from reading the code.

**Fix.** Every reason for which a replica stayed silent was looked at.

| The replica has | Now |
|---|---|
| A long change log | It gives a part, and says how far that goes. The index asks on from there, and counts only the last part as an answer. This needs format 5. |
| Over 8 MiB that is logged and not applied | It reads all of it, 8 MiB at a time. |
| An unapplied `Reconciled` or `Load` | It reads past them. The first changes no record, and the second comes before any build. |
| No definition yet with a build that is under way | It testifies, since the build's scan will bring its values. This needs format 5. |
| A fence, since it stalled at the cutover of a split | The index asks all replicas of that step's parents and children, and a parent testifies if its children are asked too. A child reads past what it has pulled. This needs format 5. |

Reading the whole change log in one answer was rejected: up to 256 MiB would hold up a lane, twice a second.

**Tests.** `TestARebootedReplicaListsPendingPastManyUpdatesOfAnotherIndex` was the expected failure. `TestSignUpsGoOnThoughAPendingValueReportTakesSeveralParts` plays the whole story, and `TestWhichLoggedDefinitionsAPendingValueReportReadsPast` the third and fourth rows. `TestSignUpsGoOnBesideAParentThatStallsAtItsCutover` has the last, and `model/testimony_log.pml` the rule for a fence. The second row has no test of its own.

**Other seeds.** With `-shift` 17 and 46, of 0 to 47, the first of those stories ends with "a new value is refused". There the 20 large writes took about 2 s, so a busy log's trim
came before the power cut: both survivors had trimmed through LSN 5 or 21, and the index's snapshots had checkpoint 0. All three of the index's replicas had then lost what they had
confirmed, and nobody has those changes. [Waiting is right there](../recovery/dark-machines.md), as it is for the sign-up that is a minute old in `TestSignUpsGoOnBesideAStalledShardAndTakeNoneOfItsValues`.
So those seeds stage another case than the test means. That was wrong, and [is mended since](bug-trimmed-changes-stop-sign-ups.md).
