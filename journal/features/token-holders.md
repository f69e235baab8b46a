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

A token that is used again for other tables stays open, with an expected failure in `TestTheGoSDK`. No shard has both calls. Only a place that all
tables share would do, such as the catalog or one chosen table, and every transaction of the cluster would then depend on that.

A transaction of 100 items has no room for the check either.

The check is no part of the transaction's digest (`token_holders`). Otherwise a retry across the upgrade would be told that
its token had been used for another request.
