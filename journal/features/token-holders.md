# Finding a ClientRequestToken that is used again for other items

DynamoDB refuses a token that comes with other parameters within ten minutes. Here a result is kept with each item, so a call
with quite other items found nothing, and was made. An application that draws a new order id when it repeats a call would
place the order twice. The two calls have only the token in common, so they must meet at a place that the token names.

| Option | Result |
|---|---|
| Keep tokens in the catalog | Not built. It covers every case, but each transaction of the cluster would need a commit of that one shard. |
| Claim the token by a write of its own, before the transaction | Not built. It adds a commit to each call, and a cancelled transaction would have to give the claim back. |
| Add a check of a key that is made from the token, in each table that is written to | Built. It commits with the transaction, and splits and expiry treat it as any other result. |

## What the check costs

One caller, three nodes on two CPUs of an overloaded machine, 12 shards, 400 calls a run, three runs of each in turn. The
machine's load changed between runs, so only the neighbours compare.

| Items | Median without, ms | With | The nodes' CPU for a call without, ms | With |
|--:|---|---|---|---|
| 1 | 15, 13, 11 | 32, 40, 44 | 9.2, 7.8, 7.2 | 18.5, 20.6, 24.9 |
| 3 | 52, 37, 24 | 52, 33, 29 | 28.7, 25.6, 17.7 | 31.3, 23.2, 21.2 |

A transaction of one shard goes from one commit to three. One of several shards hardly notices. Either also fails while the
token's shard is down, though its items' shards serve.

## The choice

SDKs give every transaction a token, so all pay, though those tokens are never used twice. They are UUIDs of version 4, and at first we
spared all such. But [an application's own token is usually one too](../bugs/bug-random-token-for-other-items.md), so now every token gets the check.

The check comes on top of a transaction's 100 items. [Its key keeps to the table's types](../bugs/bug-token-holder-breaks-short-keys.md).

The check is no part of the transaction's digest (`token_holders`). Otherwise a retry across the upgrade would be told that
its token had been used for another request.

## A token for other tables: a trial that was taken back

No shard has both calls, so only a place that all tables share would do. Commit acd22026a added one more check, in the oldest table that the caller may write to.
That needs no new right, and keeps two keys with separate tables from refusing each other's tokens. Seven real nodes, tables of one shard:

| | Without | With the trial |
|---|---|---|
| A token is used again for another table | made | refused |
| The same, after the oldest table was dropped | made | made |
| 16 callers write to one table while the oldest is dropped | none of 3,448 in doubt | 14 of 2,191, and 2 of 2,524 |
| Two nodes are killed that have the oldest table, and none of the written one | 32 of 32 made | 0 of 32 |

So a table that an application never names would stop all its transactions, and that table's shards would take every one of them, however few they are.
A table chosen by the token's hash would spread this, but any drop would then forget some tokens and leave calls in doubt. To go on without the check when its shard is silent
needs a second transaction, while the first is in doubt. The catalog would fail all transactions whenever it is down, which no write does today.

That is worse than the bug, which takes an application that gives one token to two different calls, and makes each exactly once. It stays open, with an expected failure in `TestTheGoSDK`.

## A holder on a dead shard

While one of a table's n shards has no majority, about one in n of its transactions fails with a 500 or a 503, though its items' shards serve. No answer is wrong.
A call that went on without the holder could be the second under its token, and only that shard knows. A holder on an item's shard would not be met by a call for other items.
So it stays, with the expected failure `TestATransactionWithATokenNeedsOnlyTheShardsOfItsItems`.
