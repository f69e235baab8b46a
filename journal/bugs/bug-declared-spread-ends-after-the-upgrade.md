# A spread that was declared at format 3 ended by itself

**Who found it.** The test of recovery, on real processes.

**How it showed.** After the upgrade and `--merge-after`, the index was built again without it.

**Cause.** Format 3 did not record which spreads were declared, and one without a record counted as automatic.

**Fix.** No spread of such an index is narrowed, and its first resharding records them all as declared. So its automatic spreads
stay too.

**Test.** `TestTheSpreadsOfAnIndexFromFormat3CountAsDeclared`.
