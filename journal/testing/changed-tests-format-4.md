# The tests that changed with data format 4

**The problem.** A test that is changed after it fails may hide the bug that it found. So somebody who wrote none of
these changes judged them. The authors' own list was one source. The other was the diff from `07279f2b` of the tests,
the simulation, the checker and chaos. Most verdicts come from reading, and each run is named.
A test that no longer exists is named without its prefix.

## Looser without need, and restored

| Test | What had become looser | Now |
|---|---|---|
| `TestAnAbandonedGiveUpGivesWayToReplicasThatHaveSinceMoved`, and `...BesideOneThatStands` | After seed 836 failed, an operator chose between two disks that were each stale to the other. | The operator is gone. With a failure in its place, both tests passed seeds 1 to 100. The likely reason, which was not traced, is that a torn copy is now shelved at its start. |
| The simulation's `settle` | A slow copy with pulls of two rows doubled the 45 s for *every* problem. | Only a table's resharding gets more time, once, and only while no shard is amiss. Seed 801307 needs that. None of the 165 resharding schedules among seeds 1 to 500 does. |
| The simulation's disasters | One for resharding displaced even the disaster that a seed names (`forgettingOf`). | The named one comes first. The same 165 schedules pass. |
| `TestAnOldDiskDoesNotReviveARevokedKey`, `TestANodeThatWasGivenUpAndReturnsConfirmsNoRevokedKey`, `TestABackupFindsAnOriginalThatHasMovedOrHasItsAddress` | Nobody had listed these. They restored copies without adopting them, so the rule for copies could stand in for the rule under test. | They adopt, and pass. |
| `extractsAllBut` | It counted the lines of several files, so a record that came twice could hide a missing one. | It counts accounts. |
| `TestAllRemainsAreReadWhateverHasBecomeOfTheirReplica` | Its predecessor's case "never lost" was dropped. | The case is back. |
| The upgrade tests' `try` | For the sake of slow changes to the catalog, it repeated any call after a 504. | A write of a record is not repeated after one. |
| `checkStore` in `test/backup` | Eight rivals in three rounds became three in two, after a run overran a timeout that was set by hand. | Eight in three again. Against SeaweedFS it passed three runs of three, in 51 to 74 s on a loaded machine. |

No restored test failed, so none became an expected failure.

## Still looser

- **A stall has lost its test.** The two seeds of `RestoresThatStallSettleWithoutAnOperator` shifted. One stall now
  has a test without a seed, which is better. [The other has none](../bugs/bug-stalls-after-uneven-restores.md).
- **The older disasters that are drawn are played less often.** A third of the schedules reshard, and four in five of
  those get a disaster for resharding instead. By that arithmetic, about 700 schedules play as many as 500 did.
- **`disowns` has only unit tests.** `AGiveUpUnderARevokedCertificateDoesNotOutrankTheMajority` cannot be staged,
  since such a give-up is now refused, as its successor demands. A node of the last release would still take one.
- **Three planted bugs are caught only by unit tests,** where a simulated cluster used to show the harm:
  `abandoned-give-up-holds`, `removal-passes-for-a-give-up` and `removal-is-not-marked-again`. They were hunted again
  and caught, as were `disputed-give-up-raises-no-doubt` and `path-in-update`.

## Rightly changed with an intended rule

| Rule | Tests |
|---|---|
| A node that was long absent asks first. | The catalog's tests wait `ReplaceAfter`. `TestATablesMajorityThatWasGivenUpServesNobody` waits as the command does, and demands what used to be expected to fail. The host's tests end their first absence, and hold their uptime still. Local clusters and chaos shorten the watch, and tests of their own keep the real one. |
| The same. | Tests of processes that mean a brief stop pass `--long-absence 1h`. They no longer show that a quick restart counts as brief under the default. Two schedules in three keep the default. |
| A torn copy is shelved. | `AGiveUpThatTheShardGoesOnByHoldsAgainstReplicasThatHadMoved`, `AGiveUpFromBeyondTheViewIsWithheldUntilTheViewHasIt` and three planted bugs went with their rules. The test of a dispute among five demands the doubt. `keepCopies` passes over unadopted disks. |
| A damaged birthmark makes a copy. | `DamageMakesNoCopy` became its opposite. Two expected failures about copies became demands. |
| Resharding takes an eighth of the time unless its lane is overloaded. | The scheduler's test expects both shares exactly. |
| An I/O error is never damage. | Three tests of a patience that ends were replaced. `TestNodesOutwaitTheirDisksAndAreDownMeanwhile` covers whole nodes. |
| A table that lost a whole shard retires its name. | One test replaces three. |
| A node in doubt takes only a certificate for a rescue. | Tests ask for the status with one. Two expected failures became demands. |
| Four cases are limits. | The tests of a stolen certificate of a node, of snapshots started by mistake and of versions after restores demand what holds. |
| A lost parent is not salvaged. | Two tests and a planted bug went with `give-up --shard`. `orphanChild` and its test on processes demand that later disks bring everything back. `giveUpWholeShard` loses a parent only once it is inherited. |
| The canvass waits, where a give-up used to be refused. | `TestAGiveUpForgetsNoSplitThatANodeKnowsOf` still demands that no record is lost. |
| A token names its table. | `sameToken` allows only that difference between two tries. It does not check that the format rose between them. The expected failure for a lost table's token became a demand, and the name's entry comes first. |
| A session keeps its former shards. | Its test demands four positions and a lookup with them. |
| A dotted name stays flat unless it enters a map. | The checker's updates and its `shows`, `TestUpdates`, `httpUpdates`, `httpPaths` and the commands' `messages` follow that. The refusal of such a path is gone, with its checks. |
| A missing table is also "not found". | The Go and Python tests demand that, and that a missing record is no missing table. |
| A large refused write is in doubt only if it may be a retry. | The test keeps its 504, and gains a 429. |
| The tries of a stamped write differ in time. | `mayBeUntimely` allows for the spread. Ordinary ids are judged as before. |
| A feed drops changes beyond its bound in bytes. | A reader that begins after that is `Late`. It must still get every later write. |
| Shards split and merge. | `mustServe` repeats refused tries only while a table is being resharded, and excuses a query only if its index has just been. Tests of the catalog expect fewer shards by default. |
| A leader paces writes that outrun a snapshot. | `mustServe` repeats that one refusal, only under chunks of 256 bytes and while the shard reports it, within the same 4 s. It is looser by that much, and the rule is the README's. |
| Two voters that were long absent wait for the catalog. | The simulated operator does not call that wait needless. It gives neither up, and the deadline is the same. |
| Forms of accents are equal in new indexes. | Only rich random tables draw both forms of one letter. |

## As strict, or stricter

- Tests that now adopt their copies, which are then the block-exact snapshots that they used to be.
- The search for the end of a bad block: 50 repeated reads, where about 75 were allowed.
- `listing` goes by the token's shard, and also forbids one order a version twice.
- `writeThroughout` charges a wait to the shard that answered. Each leader still gets one.
- `checkAligned` reads the present state only of a copy that this start has shelved.
- `checkShelved` excuses a deleted replica only if every member's disk descends from it, so nothing was lost.
- The simulation's client neither keeps nor repeats a write without an id, and takes a write's key once.
- The test of signatures has a fresh client for each case, and that of a revoked key first waits for the key to work.
- The last write of `TestAGiveUpIsRefusedUntilACopyIsAdopted` waits out the rebuild of its index.
- The check from outside allows `index_not_ready` only after a loss, and lets no delete claim an email.
- `TestAVerificationAndASessionFollowSplitsAndMerges` fills its table by 16 writers, not 1,500. That came of a wrong
  guess at a failure, whose real cause was then fixed. Nothing that the test checks overlaps with those writes.
- The copy of the reproduction `flapping_leader_rebuilds_index` only adds `--long-absence 10m`, and demands the same of
  the same 270 elections. [The wait that stops the original](checks.md) is a real cost of the rule for absences.
- The Python tests mock another method, with the same assertions.
- `reshardsOften` moved to a remainder that no aim, plot or named disaster has.

## The known issues

Each of the README's known issues has an expected failure. Of the three stalls after uneven restores only one has,
and the README says so.

## What was not checked

Tests that are new since `07279f2b` were read only where their authors had listed a change, or a commit's subject told
of one. The tests of `40ab17a` that stayed behind with its speed work and its own fixes were not judged.
No test in `./test.sh` draws chaos's faults `long-absence` and `unadopted-copy`.

## The last changes before 0.1.0

These came after the review above. Each was again judged by somebody who had not written it.

### Left looser

| Test | The change, and why | Verdict |
|---|---|---|
| The old checker across the upgrade | It found [197 violations](check-of-several-indexes.md#the-failures), which were put down to two documented changes. The script that drives the upgrade now filters its input. | **Looser than those changes need.** All tokens of one write and version are made alike, where `sameToken` allows only the table's name to differ. Versions, rows and pages are still judged. Both random tables are left out whole, so a lost write or a wrong page there would pass. Of their 15 violations of order, 12 were never read. Today's checker on the unfiltered history should close both gaps. Read, not run. |
| The rule `heals` of test/outside | Seed 951 had one fault of 111 s in a run of 100 s, at a load of 170. It killed both runs of `backup --follow` before a first cut, and then demanded one. Now, only if the backup is incomplete, the command runs once more on the healed cluster, and must end within a minute. | The old rule was wrong. The new one is **slightly looser**: no cut need come during the faults, so a `--follow` that never cuts would pass. Restores are judged as before. |
| 106 planted bugs that took many seeds | They also name a directed test (`says:`), which the ordinary hunt uses. `stale-catalog-does-not-poll` also takes "differ at entry". `expiry-covers-all-earlier-times` and `feed-timeline-outlasts-switch` name other scenarios. | As strict for the product, and **looser for the simulation**. Only a hunt with `-by-schedules` shows that schedules catch them. |

### Weaker at first, and made strict

| Test | The change, and why | Verdict |
|---|---|---|
| `TestAPowerCutNeedsAnOperatorOnlyUntilACopyHasCaughtUp`, `TestTwoRebootedDisksWaitUntilACopyIsAdopted` | They replace `OneCopyCatchesUpThroughAPowerCut` and `TwoRebootedDisksGoOnBesideACopy`, which demanded going on in a history that looks like a lost write. They demand the advice of `status`, `adopt`, and then service. Chaos's `unadopted-copy` waits until the copy is the node's own. Two expected failures became demands. | The old tests were wrong, since data comes before availability. But no simulated test still demanded that a copy ever catches up unaided. Now every fourth seed awaits that, and a copy that had caught up before the cut may not be adopted. |
| `TestNoCallFailsWhileATableIsSplitAndMerged` | A write of a large entry may repeat "cannot keep up" for 10 s. `TestASplitOrAMergeAloneRefusesNoLargeEntry` forbids that refusal on a simulated clock. | The old test was wrong on a starved machine, where the refusal is documented. But the scenario allowed any error except `overloaded`. Now each write must succeed, or be sent on to a child. |
| `TestNoWriteFailsOrRepeatsWhileNodesDo` | Its nodes get `--shed-after 2s`. The assertions are the same. | The old test was wrong in the same way, but nothing then tested the default. `TestAKillOrAFreezeAloneRefusesNoWrite` now does, in the simulation. **A gap stays:** simulated lanes take no time, so only admission's unit tests cover shedding under a failover's burst of CPU. |

### As strict, or sound

| Test | The change, and why | Verdict |
|---|---|---|
| `TestAJointGroupGoesBackToItsOldVoters` | On seed 17 the newcomer's arrival moved the very follower that the test cuts off. It now cuts off one that stays. | Only the staging changed. |
| `lostGiveUp.demand` | On seeds 56 and 64 the operator ended the documented standoff of only one shard. It now ends each shard's. | The three conditions are the same, and all shards must still commit. The old test was wrong to allow that wait to only one. |
| Planted bugs that had escaped | Four name other tests. `later-backup-not-rebuilt` and `rebuilt-replica-forgets-its-history` expect the message that now comes first. The planted edits of the latter and of `feed-cut-not-logged` changed too. Seeds 87 mod 100 play the calm plot of gathering, in place of an ordinary resharding. | No test was removed or loosened. Two of the bugs are now caught by unit tests, and not by the simulation. |
| The leader's death in `TestRaces` | It is staged again within the same minute, if the armed node did not die because its shard had moved. | The node must still die at the step, and the same demands follow. |
| Plan `disks`, seed 270801 | The fault "backup from before a re-imaging" of test/outside replaces it, and ends with an audit. | The wait is required, since the rebooted disk could be a snapshot. The fault demands the wait, the name in `status` and the give-up. Read, not run. |
| `TestACatalogOutrunsTheVersionsThatAShardHasFromALostBranch`, `TestACheckReachesTheLastSpan` | Under `-shift 1000` neither could be staged: one shard was on the catalog's machines, and another had no writes. Both pass over such seeds. | A precondition chooses the seeds, and no outcome does. The demands are the same. |
| The simulation's rule for shadows (`leases.go`) | It skips a primary index shard's mutations that are flagged `Hidden`. It changed before its first run. | The old rule forbade what a primary does by design. The new one trusts the product's flag, but the checker's P4, two planted bugs and a load across indexes cover those changes. |
| The scheduler's test of its pace | Its case "nearly full" became "full", with `longestCycle`, and `TestCyclesGrowWithTheLoad` was added. It is no fault test. | The design changed, and `longCycle` is still demanded at `heavyLoad`. |
| `TestADropIsAwaitedForAsLongAsItsCallerHasTime` | Its fake catalog locks its list of ids, after the race detector reported it. | The cases and assertions are the same, and the lock covers only that list. |
| `TestAnIndexMayAnswerAParentWhoseSealHasOvertakenItsFirstEra` | It is new with [a fix](../bugs/bug-era-behind-a-fence-panics.md), the only change to the product from `1e8ea67f` to `443c9b7c`. | The fix only withholds agreement, and the children inherit the era that is due. No older test changed. This one panics without the fix, and passes with it. |
