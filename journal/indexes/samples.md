# Holding a new index against a sample

**The problem.** An index made with `--type at=text` over numbers became ready and empty, and then refused every new order: 2,101 checkouts in one trial, with no alarm.
An index over a path into a list refused six before its build failed.

**The choice.** The node that takes the change reads about 2,000 records through its own gateway, and refuses the index before the catalog hears of it. Nothing is stored. We first took samples at every data format, but `skip_sample` cannot be sent to a node of the last release, and the test of upgrades failed on it. So both begin at format 6.

| Option | Why not |
|---|---|
| Sample in the catalog's `SAMPLING` state | The shards enforce the index by then, so the refusals would already have begun. |
| Sample in each client | There are three clients and plain HTTP. |
| The first records of each shard | They are the oldest where ids rise, and a `where` on open orders would find none. So the sample reads whole segments of the hashes. A segment costs a reading of its shard, so on a large shard time runs out, and the reply says that the sample is uneven. |
| Refuse for any unindexable record | A build with a few of them fails by itself and lists them all, as the guides have always said. So it takes more than a failed build lists. One mistyped record is enough, since that index would become ready. |
| Refuse for duplicates | `index duplicates` needs the failed build, and a write is then refused only for a value that is really taken. `--dry-run` counts them. |

DynamoDB's protocol takes no sample, since DynamoDB accepts such an index. A restore takes none either.
A shard that is down is passed over. We first refused the index if no record could be read. But the guide promises that a build goes on beside silent shards, and a script that relies on it could no longer be staged.
So such an index goes unsampled, and only `status`'s warning of invalid writes would tell of a wrong type.

**What it cannot see:** records that are rarer than one in 2,000, and what the application will write tomorrow.
