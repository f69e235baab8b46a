# A restored table lacked settings, in silence

**Who found it.** The test of the operator's tools.

**How it showed.** A table of five replicas got three on a small cluster. A backup by 0.1.0 of an upgraded cluster lost
`plain_names` of an index.

**Cause.** The first was meant, but had no warning. The old program drops the fields that it does not know, also from a new
manifest.

**Fix.** `restore` names the replicas. A manifest of data format 5 has a format that 0.1.0 refuses. The loss of `plain_names` has
only a step in the changelog. We weighed refusing the old program its hold on such a table, and did not code it: its follower
would then stop backing up every table, which is worse.

**Test.** `TestDoubts/fewer_nodes`, which failed on both counts without the fix.

**Later.** The old program does keep labels. So DynamoDB's protocol now gives a table a label for each index with plain names, by which
the new program completes an old manifest. An index that asks our own API for `plain_names` gets none.
`TestABackupByTheLastReleaseKeepsThePlainNamesOfAnIndex` was an expected failure, and passes.
