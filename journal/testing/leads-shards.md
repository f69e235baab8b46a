# Leads on shards, indexes and feeds

| Lead | Verdict | Evidence |
|---|---|---|
| `Testify` is silent after a fence or a `Reconciled` | [Fixed](../bugs/bug-updates-before-a-power-cut-stop-sign-ups.md) | Its tests |
| A list of duplicates has a record twice | [Fixed](../bugs/bug-duplicate-lists-a-holder-twice.md) | Its test |
| `Watch` after the cluster was replaced | [Fixed](../bugs/bug-watch-waits-for-a-replaced-cluster.md) | Its test |
| `expireIdempotencyRecords` under short terms | [Fixed](../bugs/bug-results-never-expire-under-short-terms.md) | Its test |
| `sendGroup` on a slow link | [Fixed](../bugs/bug-import-fails-over-five-megabits.md) | Its tests |
| `NoteVisible` misses other shards' moving rows | Fixed already: a page comes from one reading | `TestASecondReadingFindsARowThatHasMovedIntoTheFirstOnesRange` |
| `repeatPart` trusts an xxhash | Fixed already: it compares a digest too | `TestAWriteThatCollidesWithAnotherIsNotTakenForItsRetry` |
| `recentWrite` trusts an xxhash | Not real: a collision only causes a needless read | By reading only |
| `maxEndedTimelines` | Real, and [fixed](../bugs/bug-merge-forgets-timelines.md). | `TestAMergeKeepsEveryTimelineThatItsParentsHad` |
| `tickCutovers` calls an index lost while it is dropped | [Fixed](../bugs/bug-dropped-index-is-being-rebuilt.md). We had first taken it for harmless. | Its test |
| A snapshot outlasts `keep_s` on a written table | It is refused, and has no gap | `TestASnapshotThatOutlastsItsChangesIsRefused` |
| `pullTimeout` | Fixed already | `TestASplitEndsThoughEachPullTakesSeconds` |
| `Evaluate` has 100 budgets | Fixed already | `TestACostlyTransactionLetsOthersHaveTheirTurn` |
| `appendElements` and `AppendEntries` are costly | Bounded | Timed once: 0.9 ms for 256 elements with 900 bytes to sort by, and 2 to 4 ms for 64 nested paths among 30,000 fields |
| `claim` deadlocks in transactions | Fixed already: their claims give way too | By reading only |
| `round` reserves memory beyond its bound | Fixed already: a round has at most `maxChecks` rows, and `roundBytes` | By reading only |
| The brake on a split's writes | It ends within 20 s. A give-up does no harm: the LSNs jump as a term begins, and a brake ends with its term. | `TestAParentSlowsItsWritesForAChildThatCannotKeepUp`, `TestAGiveUpEndsAParentsBrake` |
| The memory of index queues | Fixed already | `TestTheQueuesOfANodesIndexShardsFitItsMemory` |
| Iterators are refused with `keep_s` 3 | [Fixed](../bugs/bug-iterator-refused-after-unchanged-writes-and-a-failover.md) | Its test |
| `partial-transactions` during a resharding | [Fixed](../bugs/bug-partial-transactions-fails-during-a-resharding.md) | A run on three nodes |
| `index_not_ready` just after a rebuild | [Fixed](../bugs/bug-sign-up-refused-after-a-rebuild-was-ready.md) | Its test |
| Totals of a spread value pile up watches | Real, and [fixed](../bugs/bug-abandoned-totals-pile-up.md) | Its test |
| A filtered exact scan with `each` makes 500,000 entries in a turn | Real, and [fixed](../bugs/bug-long-lists-hold-a-lane.md) | Its test |
| A claim waits out its 3 s at a cancelled shadow's new leader | Real, and [fixed](../bugs/bug-cancelled-shadow-holds-a-claim.md) | Its test |
| A sum through a `plain_names` index; a cursor that outlives its index | [Fixed already](../bugs/bug-sum-and-scan-leads.md) | Their tests |
| `lookback.Read` gives up, and its page passes for exact | [Fixed already](../bugs/bug-reading-that-gave-up-passes-for-exact.md) | Its test |
| `Stamp.Checked` is one span | [Fixed already](../bugs/bug-cursors-that-expire-needlessly.md) | `TestMovesOnEitherSideOfACursorDoNotEndAWalk` |
| A source ends its leases before its log has the rule for extensions | Fixed already, in 8946523b8 | By reading |
| In a large index, the first close beside a dead index shard waits 3 s, however late | Real, and left. Summaries renew the lease until a mark has failed, which takes up to half a second more than the 2.5 s of any first close. To end them sooner would have every election refresh all pairs. | A scenario took 2.59 s, 20 s after the death |
| Splits under writes of 30 KB hot records do not end | Not reproduced, but the scenarios have no limit of CPU. On starved nodes it would be [the known slow split](../bugs/bug-53-slow-rebuilds.md). | A scenario's children had caught up after 200 such writes, a millisecond apart |
| Long keys outrun the memory of moved rows | They do, after about 250 moves with keys of 4 KB. The page says so, and `lookback.Read` tries again or fails, so no row is missed silently. | `TestAPageSaysThatLongKeysHaveOutrunItsMemoryOfMoves`, and the retry by reading |
