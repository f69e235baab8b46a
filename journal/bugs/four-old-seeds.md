# Four failing seeds that had not been traced

They were left open in [the checks](../testing/checks.md). We replayed each at 07279f2b, to learn whether any is a wrong answer. None is.

| Seed | What happens |
|---|---|
| Schedule 7500266 | The checker reports 81 answers from a table that does not exist. Its times seem to fall within the first table's life, but they count from 1.3 s into the run. The first flagged write was answered at 3.58 s by the second table, which was created at 3.06 s. A partition began at 3.08 s, that creation was never acknowledged, and so the history lacks it. The run ended early, on the slow query that the checks describe. |
| Schedule 7029919 | Shard 3 has a leader and two healthy voters, and serves. Replica 7 has applied its own removal, and has heard nothing since. The plan still lists it as leaving, and its old group has the dead node as a voter. Beside the leader's report there is one that waits for that node, which we take to be replica 7's. The fault is that report, which `status` [now sees through](bug-status-says-a-serving-shard-waits.md). |
| Restore 910932 | An index shard's only copy has applied its own demotion, and the other two voters are gone. It stays without a leader. That is a stall like [the last copy that is a learner](bug-last-copy-is-a-learner.md). |
| Restore 807262 | It passes at that commit, so its first failure could not be traced again. |
