# A store that was set aside could be spoiled, and nobody was told of it

**How it showed.** By reading. A node that sets its store aside said so only in its log, and no steps led from such a store to its records.
A second restore of the same backup found the name `replaced-ID` taken, and the node stopped for good, or wrote files over the first store's.
A crash in the middle of the move left half a store, which the next start repaired as if it were damaged. And a shelved replica was deleted by the
first restart after its node had been given a new replica of the same shard, since a start takes the older of two for one whose removal was cut short.

**The fix.** The parts are gathered in `retiring/`, which the next start finishes before it opens anything, and then get a name that is free (`datadir/aside.go`).
A replica's log notes that it is shelved. Heartbeats and surveys carry what a node keeps and whom it has met with another history, so `status` has a note for the first and a problem for the second.

`ledgerline extract` reads the records from a copy of the store, without a node. We first meant to start such a copy in isolation, give the others up, and export. That fails for the
usual case: a newcomer has no replica of the catalog, so the give-up is refused, and only some shards, so the export stops. And one mistake in the isolation lets the copy outrank the live cluster.

**Tests.** `TestTheSameStoreCanBeSetAsideTwice`, `TestACrashNeverLeavesHalfAStoreAside`, and on real processes `TestANewcomerOfALostHistoryUndoesNothingAndItsRecordsCanBeHad`,
`TestShelvedReplicasOutlastRestartsAndTheirRecordsCanBeHad` and `TestStatusNamesTheSidesOfAFork`. Those three run the commands that docs/operating.md gives.

**Cost.** New fields in format 3, one command, and a listing of the data directory each second. The room of shelved replicas comes back only with an empty directory.
