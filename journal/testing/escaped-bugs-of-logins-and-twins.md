# Three planted bugs that their own tests let pass

A [hunt of all planted bugs](planted-bugs.md) missed these, though each named a directed test. All three rules are still needed.
No patch was changed, no assertion was removed, and the product passed each stricter test.

To see that a test does not live by the luck of its seeds, we ran it with and without its bug under many values of `-shift`.

| Bug | Why it escaped | What catches it now | Runs that caught it |
|---|---|---|--:|
| `pause-login-goes-by-own-clocks` | The staging had become a race | A second scene in `TestALeaderWhoseClocksHaveStoppedGoesByItsFollowers` | 40 of 40 |
| `inquest-forgets-a-parent-at-its-cutover` | A newer rule covers the case at format 7 | `TestNoLoginIsDeniedWhoseRecordAStalledChildCannotList` | 60 of 60 |
| `first-run-trusts-itself` | A newer rule restarts the original first | `TestAWokenTwinTakesNoReplicaForNewBesideAPeerThatNeverHeardItsCopy` | 80 of 80 |

## The paused leader

The test held up the frames of the source's machine until 100 ms after the pause, so that the leader would answer before it heard of the change.
But followers heed a resumed leader only once it has heard all its partners (package `rollback`). So the barrier could pass only after those frames
had come, and raced the change. In the test's one seed the change won, and the bug had no stale entry left to trust.

| Tried | Result |
|---|---|
| More seeds | The old scene catches it in 18 of 40, so any few may all miss again. |
| Holding the frames for 800 ms. We guessed that the barrier was merely slow. | It caught 35 of 60. The barrier waited just as long. |
| Holding them for 3 s, which is beyond the followers' patience | It caught none of 40, probably since the lease has then ended by the leader's own clocks too. |
| **Dropping only what passes between the source and the index**, until a second after the pause | The machine is heard and the change is not. The old scene stays beside this one. |

## The stalled child

Since [a stalled replica can list its records](../bugs/bug-trimmed-changes-stop-sign-ups.md), the child names the lost value itself, and the planted line has nothing left to note.
With that scan alone taken out, no login is denied, but unknown emails get no answer. With both taken out the old test says that the login is denied.

We could have put both into the patch. But the line still decides by itself wherever there is no scan, as in a cluster that is being upgraded, and such a patch would not show that it is tested.
So the simulation has a setting that keeps a cluster at an older format, and the new test plays the same scene at format 6.

## The twins

The woken original was told by the first peer that it heard that a later incarnation had run, and started again within a millisecond.
It was then no first run any more, and the test took its restart for a twin being superseded. That test stays, as one of the ranks.

A peer that has never heard the copy cannot tell it so. The new test cuts one off from the copy throughout, and lets the original meet only that one.
Every replica that the original then makes must be recovering, and the test fails if the original has started again. With the bug and without the first of those checks,
all four seeds have two leaders in one term.
