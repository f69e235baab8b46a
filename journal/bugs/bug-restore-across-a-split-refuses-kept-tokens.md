# A restore across a split refuses the tokens of kept writes (open)

**Who found it.** The check of the promises, under random restores.

**How it showed.** One child kept its parent's last writes, and the other was filled again by a parent that had lost them. The
tokens of kept writes were then `invalid`.

**Cause.** An index takes only what both children agree on of their parent (`Ancestor.Common`). A token has an LSN and no key, and
kept and lost writes alternate among those LSNs.

**Two histories.** The parent takes a write that the restore loses, and then one that it keeps. In one history two sessions made
them, and the second asks. In the other one session made both, and asks. The disks and the token are the same, but only the second
query must be refused.

**Fix.** The error now says that the write may have been lost, and no longer that it was. To accept those tokens would silently serve a page without a lost write. To tell them apart, a token
would need each write's hash, and a session could no longer keep just one position for each shard.

**Test.** `TestATokenOutlastsARestoreThatKeepsOnlyItsOwnChild` is an expected failure.
`TestASessionsTokenDoesNotTellWhichChildHasItsWrites` shows that the tokens are the same.

**A trial.** `Ancestor.Common` took the account of the child that had kept more. The kept write's token then passed, but so did
the lost write's, with a page that lacked it. `TestARestoreAcrossASplitRefusesTheTokenOfALostWrite` now holds that. A token with
its write's hash could mend this for single writes, though not for sessions. That was not built.

**It is a refusal, and no wrong answer.** No page is served, the message says only that the write may have been lost, and waiting does not tell the two histories apart.
So the known issues list it with the refusals. The same goes for the old transactions that `partial-transactions` cannot name: it states from when on its list is complete,
and to name them all, every shard would have to keep every transaction's keys for ever.
