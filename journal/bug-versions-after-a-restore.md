# After a restore, versions were given out again

**How it showed.** A client read version 7 of a record. The shard was restored to before that, another write got version 7, and the client's `if_version: 7` overwrote it.

**Cause.** A version is an LSN. Those jumped after a give-up, but not after a restore, which no node can tell from a power cut.

**Fix.** They jump at every [era](bug-05-tokens-after-a-restore.md), by 2^32 and a random 36 bits more. No clock is used. If the lost history had no power cut, no version can come again.
If it had one, a stale `if_version` succeeds with a chance of 2^-36. No rule can make that zero, since two boots from one backup differ only in their random numbers and their clocks.

An attack then found a version that came again before the era. A backup may end in a commit that the next leader abandoned, and a restore makes that good. It had the LSN of a lost write, whose
`if_version` and token both passed. So LSNs now also jump by 2^14 for each term since the last commit (`skipForTerm`). A leader proposes only once its term has committed an entry, so whatever replaces its commits is of a later term, and lies beyond them.
That jump had a cap at first, which a give-up or a thousand idle elections reached, so that both commits had one version again. It now has none, and counts from the give-up.

**Tests.** `TestAnAbandonedCommitThatARestoreBringsBackDoesNotPassForALostWrite` and `TestTheVersionOfALostWriteIsNotGivenOutAgain`. The simulation demands it after each loss (`listing.go`), and its planted bug is `versions-given-again`.

**Cost.** After the first election a version takes three bytes. The state has a new field. After the first power cut a version takes six bytes, and no longer fits in 32 bits. It stays below 2^53, and so exact in any reader of JSON, for over 200,000 power cuts.
