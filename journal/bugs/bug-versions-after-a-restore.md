# After a restore, versions were given out again

**How it showed.** A client read version 7 of a record. The shard was restored to before that, another write got version 7, and the client's `if_version: 7` overwrote it.

**Cause.** A version is an LSN. Those jumped after a give-up, but not after a restore, which no node can tell from a power cut.

**Fix.** They jump at every [era](bug-05-tokens-after-a-restore.md): the nth by 2^32, and by a random number below 2^49 / n. No clock is used.

**What is left, and why no rule removes it.** Take one backup, boot it, write a record and read its version. Then do all that again from the same backup, with the clocks as they were and another write.
The second boot has nothing but its random numbers to tell it from the first. So both versions are drawn from one distribution, and they are equal with a chance of at least one in as many versions as there are.
That is 2^-53, since a reader of JSON must keep them exact. Ours is at most n / 2^49: whatever the lost history did, one value of the nth draw at most gives the record the stale version.
A clock does not help, since it may be set back too, nor does asking the other nodes, which may all be restored.
We checked that again once copied directories showed. `adopt` could draw a number, but two adoptions of one backup are two draws like any others. A wider version would only lower the chance, and would break every client that keeps one in a JSON number.
So it is a limit. The test that forced equal draws gave way to `TestRestoresOfOneBackupGiveOutDifferentVersions`: none of 190 stale versions passes across 20 restores, and the draws span over 2^47.
It was 2^-36 while all eras had equal shares. A token also names its era, which has 63 random bits, so for a token the chance is below 2^-63.

An attack then found a version that came again before the era. A backup may end in a commit that the next leader abandoned, and a restore makes that good. It had the LSN of a lost write, whose
`if_version` and token both passed. So LSNs now also jump by 2^14 for each term since the last commit (`skipForTerm`). A leader proposes only once its term has committed an entry, so whatever replaces its commits is of a later term, and lies beyond them.
That jump had a cap at first, which a give-up or a thousand idle elections reached, so that both commits had one version again. It now has none, and counts from the give-up.

A second reading found a version that came again for certain. Every table began at version 1, so a stale `if_version` passed in the next table of the name: after a drop, or after a restore to before the table was created.
Such a table now begins with an era (`firstEra`).

**Tests.** `TestTheVersionOfALostWriteIsNotGivenOutAgain`, `TestAnAbandonedCommitThatARestoreBringsBackDoesNotPassForALostWrite`, `TestAVersionDoesNotPassInTheNextTableOfItsName`,
`TestAVersionOfATableThatARestoreHasLostDoesNotPassInTheNext` and `TestJumpsTakeMostOfTheVersionsThatJSONKeepsExactAndNoMore`. The simulation demands it after each loss (`listing.go`), and its planted bug is `versions-given-again`.

**Cost.** After the first election a version takes three bytes. The state has a new field. After the first power cut, and in a table that is created again, a version takes seven or eight bytes, and no longer fits in 32 bits. It stays below 2^53, and so exact in any reader of JSON, for 200,000 power cuts.
