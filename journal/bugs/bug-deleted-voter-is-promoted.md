# After a restore, a leader promoted a voter that no longer existed

**Who found it.** Random restore 810728, at `3d327732`. It was [long open](bug-stalls-after-uneven-restores.md).

**How it showed.** A shard had a leader, and committed nothing, although all its nodes ran.

**Cause.** The restored replica's group had two others, which had both been deleted since. It gave up the one that voted, and was
elected alone. The other was demoted, and its node was up. Two voters may promote a third unseen, since their majority grows no
larger. But one of these two was given up, so the majority grew from one to two.

**Fix.** Beside a given-up voter, a demoted one that the catalog has dropped must have caught up before it is promoted.

**Test.** The script `deleted-demoted-voter` of `membership`. The seed passes at its own commit with only this change.

**Cost.** None.
