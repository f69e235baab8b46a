# Python's and TypeScript's clients gave up too soon, or waited for good

**Found** by an outside test of 0.2.0. Both clients had each, but for the sample.

| Seen | Cause | Fix |
|---|---|---|
| Under a key's rate of 100, `load` of 1,000 records failed halfway. | A batch had one timeout. | The timeout begins again whenever a write has got its last result. |
| The wait for a resharding lasted as long as its node was cut off. | That node answers `unconfirmed`, which is no error. | Any such status turns the client to the next node. |
| `duplicates` was `invalid` at nodes of 0.1.0. | They do not know `skip_sample`. | It is sent again without that. |
| `watch` waited for good once its cluster was replaced. | The refusal is `unavailable`. | It is `CursorExpired`, as in Go, once every address has answered for another cluster. A silent one may be the old cluster's. |
| Python's `sample` put any table at 100,000 records. | Its timeout left the node no time to ask for the table's size, and the node used the sample's. | It has the long timeout. A node that does not know the size gives null for the estimates. |

**Cost.** A batch can take a timeout for each of its writes. A reader of samples must expect null.

**Tests.** One for each in `clients/python/tests/test_outcomes.py` and `clients/typescript/tests/outcomes.test.ts`, and `TestASampleDoesNotPassForATableOfUnknownSize`.

## Found while those were mended

Python encoded a record again for each try, and its client for asyncio read the arguments only after the wait for a turn. A record that was changed meanwhile made a retry differ, so a write that was
made could be called `Invalid`. All tries now have one text, and an awaited call copies its arguments as it begins. To copy them when the coroutine is *made* would need plain functions, which mocks do not take for coroutines.

`TestAllClientsAnswerAlike` now runs one story, with frozen and killed nodes, through Go's client, both of Python's, and TypeScript's.

An export under a rate of 2 calls a second took 84 s for 30 shards, and its polling was suspected. By counting, each shard needs at least four calls, which is 60 s. It was left as it is.
