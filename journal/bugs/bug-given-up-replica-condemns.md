# A replica that had been given up emptied the last copies

**How it showed.** In random restores, once in some 20,000 seeds. One replica was given up, and the other two were restored to before a restart that it had logged. Both emptied themselves on its word, before their views showed the give-up.
A base shard then stayed empty, with all three copies shelved.

**Cause.** A stale disk gives way to whoever has the restart, unless it knows that one to be given up. It learns that from a crash vector, which it takes only from its own history.

**Fix.** A replica says with its lineage that it has been given up, and nobody empties itself for such a one.
It may not have heard of that itself. So a table's replica gives way to a disk that may be old only once its own view is confirmed.

**Test.** `TestAReplicaThatWasGivenUpCondemnsNobody`, `TestAReplicaThatHasYetToHearOfItsGiveUpCondemnsNobody` and `TestAReplicaDoesNotEmptyItselfForOneThatWasGivenUp`.

**Cost.** One field in format 3. [The catalog and the indexes](bug-given-up-disk-condemns-the-catalog.md) were left out at first.
