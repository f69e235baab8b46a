# A merge of shards with many elections expired good cursors

**Who found it.** A reading of the change feed's code.

**How it showed.** Two parents with 3,072 ended timelines each left a child that refused cursors which either had taken.

**Cause.** The child kept the last 4,096 timelines of all its parents together.

**Fix.** The bound holds for each span of hashes apart, and is sixteen times that for all. Spans exist only from format 5.

**Cost.** Such a child's state is as large as its parents' were together, until those changes are trimmed.

**Test.** `TestAMergeKeepsEveryTimelineThatItsParentsHad`.
