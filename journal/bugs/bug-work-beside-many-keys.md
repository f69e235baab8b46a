# Many keys kept out another's large updates and replies

**Who found it.** The attacks on a node's limits.

**How it showed.** Beside a hundred keys that held their shares, an update of a large record was refused at every try.

**Cause.** A shard's work and a native reply are charged on a lane, which cannot wait for a turn, and they were more than an equal
share.

**Fix.** They borrow from a reserve of a quarter of the pool, one call of each small account at a time (`quota/loan.go`). Half of
it is kept for accounts that have not borrowed since the last tick. It costs a 24th of `--memory` more at worst, and a lock for
each batch of native replies. Nobody waits for a loan, so a hundred keys that all borrow can still have a single try refused, and
so can a hundred that hold the spare a small call. The attacks were not run again.

**Test.** `TestALargeUpdateHasRoomBesideAHundredKeysThatHoldTheirShares`, `TestKeysThatAlwaysBorrowLeaveRoomForOneThatSeldomDoes`
and `TestOneLargeReplyAtATimePassesAFullPool`. All failed without loans.
