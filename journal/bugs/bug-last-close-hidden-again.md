# Each new leader hid an idle shard's last close again

**How it showed.** In a scenario: an order is closed, the shard gets no other write, and its index shard is away. After each election a get of that order waited out a lease again.

**Cause.** Only the next commit logged that a change was revealed.

**Fix.** If no commit has done so within a second, the leader logs it by itself (`logRevealed` in `base/invalidate.go`). It logs the same number that a commit would.

**Test.** `TestANewLeaderDoesNotHideAnIdleShardsLastCloseAgain`.

**Cost.** Format 3. At most one more small log entry a second, and only on a shard that is nearly idle.
