# Dropping data format 3

**The problem.** About fifty branches served only a cluster that still had nodes of commit 07279f2b, which is older than the first release. Many lay on the path of
every write. The other gates named a format's number, so a reader could not tell which of them belonged together.

**What went.** Every branch for running beside such a node, the values that only format 3 refused, the files that named a fingerprint's runs, and the rule by which
a majority disowned a give-up under revoked credentials. Only a node of format 3 [took such a give-up](../cluster/rescue-certificates.md). Its planted bug, `revoked-give-up-obeyed`, went with it.

**What stays, and why.**

| Kept | Reason |
|---|---|
| Readers of unpacked chunks, of tokens without names, of tables without `created_shards`, of indexes that do not normalize | A cluster that rose from format 3 may still store them, or its applications may. |
| The fields of the deleted rule | A node stops at a stored field that it does not know. |
| What keeps that release's Go client right: shard cursors, redirects, the order of shadows | The documents of 00d62b12 promise that it works, and without these it would get wrong answers and no error. |
| A directory of format 3 that has never joined | Every earlier release began a directory at that number. |

The Go client now refuses a cluster of format 3. It would otherwise send options that those nodes ignore.

**Features by name.** `version/features.go` lists what each format brought, and a call site asks for one of those. Two sites that must change together now share a name.
We considered a method for each feature, which is three lines where a constant is one.

**Tests.** `TestAClusterOfFormat3IsToldItsWayAndUpgradesByIt` takes three nodes through both steps, and `TestADirectoryOfFormat3OpensByWayOfFormat5` a stored directory.

Nine earlier reproductions use the program of format 3. One was run again, and could not be staged. It passes as a copy that starts from 00d62b12. Two that are about
stored definitions pass as copies that go by way of 00d62b12. Nobody else has checked those copies yet, and the other six were not run.
