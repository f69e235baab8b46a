# A hunt for all the planted bugs

**The problem.** Each planted bug had been caught once, on the code of its day. Since then seeds had shifted many times, and
`lookup-outlives-uniqueness` had escaped three hunts. So we hunted all 103 on one commit, a hundred seeds at a time for each in turn.

On `ac42a6d`, 92 were caught within 400 seeds. We stopped there, and looked at why the other 11 were slow.

**One check had stopped checking.** `unattested-read` was once caught by the 55th schedule, and now not in 1,500. The simulation holds each read between shards
to what its shard has committed, by wrapping `Call`. Those reads had moved to `CallFor` (`7e9cfe2`), which it did not wrap, and no test noticed.
It now wraps both, and a run fails if it has checked no such read. The reads themselves were right.

We first guessed that the faults were too mild, and then that the check's bound was too low, and changed both to no effect. A trace showed deposed leaders
answering 45 such reads in eight schedules, which left only the check. Both changes stay.

**The rest need a coincidence.**

| Option | Why not, or what it gave |
|---|---|
| More seeds | A schedule takes about 0.4 s of a core, so 20,000 take two hours for each bug. And CI's 500 would seldom meet those rules. |
| A hint in the bug's file that forces its fault | It would show that the checks can fail, but not that ordinary runs would find the bug. Not built. |
| **Three seeds in 25 are aimed** | They go by the seed's remainder, so `-first` and `-stride` can play one kind alone. |

| Seeds, modulo 25 | What they do | For |
|---|---|---|
| 9 | Five machines do nothing but drop and create. Emails are given to second records while a replica is stranded, and looked up there. | `lookup-outlives-*`, `index-drop-times-out` |
| 13 | Three acts of damage, two of them to two logs while the third machine is away. That one used to be drawn afresh, and was often one of the two. | `nothing-lent` |
| 19 | Six traps in turn (`aimed.go`) | `mended-gap-doubts-marker`, `half-snapshot-passes`, `removal-not-sealed`, `first-run-trusts-itself`, `target-outlives-its-replica`, `unattested-read` |

For `second-cluster-stays`, which has since gone with the rule that it broke, an emptied founder is now often cut off as well.

**The result.** On `4d0de51` all 103 were caught, in five minutes on 11 cores, and 86 of them by the first hundred seeds. The slowest were `mended-gap-doubts-marker` (seed 2,119),
`index-drop-times-out` (984) and `lost-end-not-noticed` (788). Without a bug, every seed that caught one passes.

**What the aimed schedules found.** Seeds 1 to 1,500 pass there. Of 1,500 further aimed ones, four did not settle, and none gave a wrong answer.
Two were a new trap's own fault: it changed the suspect, and the operator forgot that the former one had rebooted. Two were open then, and are [mended since](../recovery/absent-voters.md):

- 19969: a shard is created 60 ms before one of its machines is lost for good and the others' processes are killed. It waits for the lost one,
  though no other machine has rebooted. Probably a new replica was in its node's saved view, but not yet in its log.
- 1988: two logs of the catalog each lose one entry that the other holds, while the third lacks both. Within 50 ms of its start one of them
  drops its oldest segment, it seems, and with it the entries that it was to lend and those that it had stranded. Nothing holds a segment back while a log waits to be mended.

## A second hunt

All 136 were hunted again on `499483a`, after a day of changes, by someone who had made none of them. 135 were caught, all but two of those within 900 seeds.

| Bug | What had happened | What was done |
|---|---|---|
| `unconfirmed-page`, not caught in 1,800 seeds | The overlapping barrier is now only for indexes with `check_on_read`, where leaving it out shows only if a later leader has just spread the value. | Each such page with a token is held to a barrier that passed after it arrived. |
| `first-run-trusts-itself`, caught by seed 13,544 | It needs a newcomer that is copied before it has any replica, and the copy was made at any time in its first quarter of a second. | Most are now copied as they start. |
| `follower-denies-owner`, new | The bugs of followers had all been deleted with pages on followers, but a follower still answers a lookup that finds its record. | The bug and a scenario are back. |

## A third hunt

All 153 were hunted on `a8517e6`, by someone who had made none of them. The first third had 500 seeds each and the rest 150, since the machine was busy. 130 were caught. For the others:

| What had happened | Bugs | What was done |
|---|---|---|
| No schedule could catch it. The simulation demands only what replicas that are still listed have applied, and this one is not. | `dropped-replica-deleted-at-once` | `TestADroppedReplicaKeepsWhatTheMembersForget` |
| The check had gone blunt. It looked only at a start, and a replica now waits a round trip before it goes, by when the view is mostly saved. | `removed-replica-returns` | It looks at every save of a view, and catches it in four seeds of six. |
| It was caught, but an invariant or a reworded check now speaks first. | `stale-cached-*`, `restored-index-forgets-spread` | The expected messages were added. |
| It needs a coincidence. | The rest | A bug's file may now name a test that is aimed at it (`by:`), which no shift of the seeds can spoil. Nine got new tests, and for the rest one existed. |

[The runs](checks.md) have the hunt that followed.

## A fourth hunt

Of 182 bugs, 177 were caught on `cbbe2b1c`. Most took under 60 seeds, and the slowest were aimed ones: `half-snapshot-passes` (4694), `index-drop-times-out` (1284) and `nothing-lent` (738).
The other five now name a test. Why the schedules missed them was not traced.

| Bug | Seeds that missed it | Now |
|---|--:|---|
| `gap-leaves-no-doubt` | 100 | No test of the log caught it either. `TestAGapDoesNotBringBackAnEntryThatWasReplacedInIt` is new. |
| `no-target-on-votes`, `later-backup-not-rebuilt` | 90, 100 | A directed test of the simulation |
| `lookup-outlives-its-index`, `token-ignores-era` | 220, 800 | A scenario |

Thirteen bugs were planted in the late changes of the restore rule. One passed the test of its fix, since a later rule also covered that history, and got a new test.

On `41ec11aa` there were 207, and 205 were caught, two of them by the tests that they came to name just afterwards. `restored-table-ignores-leases` and `forgotten-claim-commits` were **not caught** in the seeds that there was time for, at least 150.
Both had been on `cbbe2b1c`, and a scenario fails for each. The six that were planted up to `921c2e61` were caught there.

## One build for all

**The problem.** With 378 bugs a hunt no longer ended in the time that anyone had. We first blamed building the simulation anew for each bug, which takes about 17 s. That was only half of it: see [the next hunt](#a-fifth-hunt).
And five bugs had stopped compiling without any test noticing.

| Option | Verdict |
|---|---|
| Build without optimization | Not tried. It would slow the schedules, and still link 378 times. |
| Switches in the product's own files | No: the product must never hold a planted bug. |
| **One overlay, in which a function begins with a copy of its body for each bug that changes it** | A variable of the environment turns one on. The few bugs that change more than bodies get a build of their own. The ordinary test now compiles that overlay, and at once found `retry-outlives-its-table` broken. |

**The four that had escaped.** No check had stopped checking. In each case another rule also covers the history that the test plays, so each bug now has a test in which its rule stands alone.

| Bug | Why it escaped | Now |
|---|---|---|
| `copy-decides` | Its test has two copies, and the later `leansOnCopy` holds each back for the other's sake. | The story of one copy beside a snapshot |
| `copy-answers-a-canvass` | Nodes that were given up now return with an absence, which a copy does not end either. | A test of the agent |
| `only-last-hidden-change-inherited` | Its scenario has two changes of one record, and a mark covers the whole record. | A scenario with two records |
| `learners-backup-not-fetched` | Probably because former holders are now asked too (`maybeHandedTo`). We read that from the code, and did not trace it. | A scenario of package `rejoin`, in which no plan names the learner |

**Gathered pushes.** Forcing every push to be gathered (`e944e30d`) had not shown [their loss at a split](../bugs/bug-new-data-path.md). The ordinary clients write so few records that a later write probably covers the lost one.
One seed in a hundred now makes the real load instead (`gathering.go`): sixty orders change in turn, without tokens, and the writes stop at the fence. Its first seed catches the bug, and the product needs no switch.

## A fifth hunt

With one build, the hunt still stood at 59 bugs after nine minutes. 198 bugs named no test, a schedule takes about 3 s, and some need thousands.

| Option | Verdict |
|---|---|
| Note the seed that last caught each | Any change to the product shifts the seeds. |
| Narrow the kind of schedule | Done for twelve, mostly of leases |
| **Name a directed test, and keep what the schedules say** | A bug's file has `says:` for the test, beside `caught:`. `-by-schedules` hunts as before. |

The shared build made it cheap to turn each slow bug on and run its package's tests and the scenarios. About eighty already failed one. **Nineteen had no test in their own packages, and got one:**
mostly races of splits and merges (`reshard_races_test.go`), but also an acknowledgement before the sync on the fast path, and expiry by a time that is not agreed.

**The cost.** For about a hundred bugs the ordinary hunt now shows that a test holds the rule, and no longer that the schedules would find it. A check of the simulation could go blunt unnoticed there.
`-by-schedules` has not been run.

The whole hunt then took 45 minutes of a core. Beside some whose messages had changed, it found these:

| Bug | What had happened |
|---|---|
| `claims-expire` | Its patch changed nothing, since it did not say where the value in a claim's key ends. |
| `expiry-covers-all-earlier-times`, `feed-timeline-outlasts-switch` | They passed the tests that they named, and we did not trace why. Another scenario fails for each. |
| `copy-counts-after-a-power-cut` | It was new, and passed its story until that was mended. |

## Fuzzing

Eleven targets are new: imports in all six formats, the commands' arguments, a backup's manifest, every HTTP path, the meter of HTTP/2, framed streams, replies, scan cursors, request ids and shard cursors,
stream sequence numbers and the decoders that reuse memory. A twelfth holds patches to their inverse. All 34 ran for 30 s each on one busy core, which is from 2,500 to 660,000 inputs.

- `import` sent an element of a JSON array although it had found that unsound, as with a field named twice. The refusal was overwritten, and so left to the node.
- A backup's manifest that was edited, with its checksum mended, could make its reader panic.

No target reads the engine's own keys and rows, a birthmark, a marker or a snapshot's blocks. Only nodes write those, under checksums. The heads of HTTP requests are parsed by net/http.
