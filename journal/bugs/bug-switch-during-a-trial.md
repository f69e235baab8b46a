# A switch of other regions during a trial revoked the standby's own keys

**Who found it.** A tester, on real processes. [Our fix for a ring of switches](bug-three-dead-ends-of-a-switch.md) had made it.

**How it showed.** West was promoted for a trial. East handed over to north, and took the writes back. Undoing the trial then revoked west's own keys.

**Cause.** West saw only east's last promotion, which was from north. That looks the same if north had taken over from west, and had its keys.

**The rule now.** Keys go along with the writes. So a promotion lists up to 16 that led to it, and the backup has that list. West follows it back, and keeps its own keys only if it
comes to where the two parted without passing west. Wherever the list ends early, the keys go, as they did.

**A hole in that fix.** At first it found where the two parted by comparing cuts, as the rule before it had. A tester put east's clocks ten minutes ahead, and a real switch back passed for a trial:
west kept a revoked key, and its former table took writes beside east's. A follower now notes the other cluster's last promotion when it begins, and the list must come to that very one.
If that note is old, the way back is longer. The tester showed that it can then end early, at a promotion without the backup from before the trial, and the keys and tables go. The guide says so.

| Other ways | Why not |
|---|---|
| Keep them if nobody has followed west | West cannot know. The `demote` that ends a trial makes a backup with its keys, and `promote --without-backup` leaves no trace there. |
| Keep them after any unplanned promotion | A real failover is one too, and a revoked key would come back. |
| The backup lists all keys that were ever revoked | The list has no bound, and a bound would bring keys back. |
| Note the list when a follower begins | The backup's cluster may be promoted again under that follower, and the list would lack the step that counts. |

**Cost.** Two numbers for each promotion in the role and the manifest. The list ends at a promotion without the backup, or at data format 6.

**Tests.** `TestUndoingATrialKeepsTheStandbysOwnKeysThoughOthersHaveSwitched` and `TestATrialIsUndoneOnlyIfTheWritesAreKnownNotToHavePassedThroughIt` failed without it.
