# A merge never ended once a transaction's records had grown

**Found by** the test of resharding. A minute after the last write, the table still had its eight shards.

**Cause.** A pull had all of a commit's rows as they are now, which was 40 MB.

**Fix.** A pull may end inside a commit.

**Test.** `TestAChildWithLittleMemoryFollowsACommitOfAnySize`.

**Cost.** It needs data format 5.
