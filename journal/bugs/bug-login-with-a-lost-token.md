# After a restore, a login with a lost write's token was answered from before that write

**How it showed.** An independent test with the recorder found it, in 5 runs of 5. An email had passed from one account to another, at another shard, and all nodes were restored to before that.
While they came up, a lookup with the second account's token returned the first account. That was the truth by then, but the token had to be `invalid`. It is a remainder of [bug 5](bug-05-tokens-after-a-restore.md).

**Cause.** A lookup went ahead if its tokens fitted the eras that the index had logged. Beyond a checkpoint every position fits the last of those. Only the holder's own shard then judged a token.

**Fix.** `State.Reflects` also asks that each position is logged. Otherwise a follower leaves the lookup to its leader, which waits for the tokens as it does for a page.

That caused a new bug, which an independent test of the fix found. A leader at a standstill fetches nothing, so about one session in ten could not log in while a disk was full and a node dead.
Such a leader now has each position that it lacks judged by its source (`TestALoginAtAStandstillHasItsTokensJudgedByTheirShards`).

**Test.** `TestALoginWithALostWritesTokenIsRefusedBeforeItsIndexHasHeardOfTheLoss`, "the former owner is at another shard". The planted bug is `login-passes-an-unlogged-token`.

**Cost.** A login with a recent token goes to the leader and may wait for one fetch. It fails if the index lacks that write and no replica of the write's shard can be reached. A login without a token is as before.
