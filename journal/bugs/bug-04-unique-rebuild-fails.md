# Bug 4: a restore switched a unique index off

**How it showed.** A restore brought back one email that had been passed on. The index's rebuild failed over the two records, and from then on anyone could take anyone's email (`restore_switches_a_unique_index_off`).

**Cause.** A rebuild failed as a first build does, and base shards do not keep a failed build. The simulation excused that.

**Fix.** The rebuild of a unique index never fails (`topology.MustEnforce`). It stays `building`, which refuses every new value, and the catalog lists what is in its way.
Each index shard watches the values that it has listed, and walks its entries again when one changes. `status` says what to do.

An unindexable record failed the rebuild in the same way, since a backup from before the index can hold one. A base shard now scans again once those that it has listed are mended (`base/rescan.go`).

If the index was restored along with the first owner's shard, it agreed with every source, took the second entry, and stayed ready with nothing said. An entry that comes without its claim,
to a value that another holds, now has the shard walk its entries again. If two really share a value, it is rebuilt (`TestAReadyUniqueIndexNoticesAnEmailThatHasComeBack`). That costs two bytes in each new unique entry's change.

**Tests.** `TestAUniqueRebuildNeverFails`, and the scenarios `TestAUniqueRebuildWaitsForAnEmailThatHasComeBackToBeMended` and `TestAUniqueRebuildWaitsForUnindexableRecordsThatHaveComeBackToBeMended`. The simulation has lost its excuse, aims a disaster at this (`bringEmailBack`),
and mends the listed records as an operator would. Its planted bug is `rebuild-stops-enforcing`.

**Cost.** Logins and new values are refused until an operator has mended the records. Before, logins were refused too.
