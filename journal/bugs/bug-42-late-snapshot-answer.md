# Bug 42: a late answer in a snapshot crashed the follower

**How it showed.** `late_snapshot_answer_crashes_the_follower`: a follower restarted, took a repeated first chunk into an empty space, and was then sent digests to compare with nothing.

**Cause.** A transfer's id named only the sender's side. A repeated first chunk began the same transfer again on another copy, and the sender mixed the answers of the two.

**Fix.** The follower draws a number for each reception and gives it in its first answer. Later chunks must repeat it, or they are refused and the transfer begins again.
Merely calling every block different where nothing is held stops the crash, but is worse: the sender may already have heard from the lost copy that those blocks agree, and the follower then installs a state that lacks them. The second test shows that.

**Tests.** `TestLateMessagesNeverSpoilACopy` and `TestAnswersFromALostCopyDoNotCountForTheNext`.

**Cost.** A field in chunks and their answers, in format 3.

**The script** passed with this fix. It can no longer be staged now that [a restart keeps the follower's part](bug-rebuild-after-a-receivers-restart.md).
A copy that takes the part away by hand, by putting back the directory from before the transfer, crashes the old code and passes on the new.
