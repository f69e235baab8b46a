# An export had one unique value twice, and half a transaction

**Who found it.** A reading of what the documents admit, and then the test of those limits.

**How it showed.** An email passed between two accounts during an export, and money moved between two others. The export succeeded
with both owners and a wrong sum, and its import refused the present owner.

**Cause.** It wrote the pages of an ordinary scan, each of another instant.

**Fix.** A leader keeps its latest changes in memory while somebody follows them (`base/follow`), each with its transaction and
the unique values that it takes and lets go of. The export follows a segment from before it scans it. After the last scan it reads
all segments in rounds. It takes one whole round, and from the later ones only what those changes rest on (`bulk/cut.go`). Then it
writes each record as that cut has it. Nothing is stored or replicated, so the right to read is enough. The new request needs data
format 5.

**Test.** `TestExportsAreConsistentBesideWritesASplitAndAKill`, on real nodes, fails with the old way of reading.
`TestAnExportHasWholeTransactionsAndOneOwnerForEachValue` has 500 seeds of a table that is written before every call, with
failovers and skewed clocks. It replaces the expected failure, whose stub could not tell of changes.

**Cost.** The first line comes after the last page, and the table waits in a compressed file until then. A shard that changes
leaders after a write is scanned again. A commit makes one more comparison, and is copied while an export follows its shard.
The cut is no instant: of two writes that share neither a transaction, a key nor a unique value, it can have only the later,
if both fall within its last rounds. Its speed was not measured.

**Options that were weighed, and not built.**

| Option | Why not |
|---|---|
| A backup's hold and cut | It changes the catalog and the shards' commit times, which a `read` key must not. It also fails where nothing can commit, and there `export` is the way to save the data. |
| A cut at the start, with old versions in the leaders' memory | It could stream. But one failover would lose those versions, after lines that cannot be taken back. |
| Stopping all shards' writes for an instant | Any reader could then hold up the table, for as long as its slowest shard takes. |
| Scanning until two passes agree | That never ends under steady writes. |
