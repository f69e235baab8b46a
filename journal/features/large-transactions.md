# Large transactions

Three transactions kept to the stated limits and could never commit. An update of 5.5 MB was `overloaded` at every try on
a node of 256 MiB. A delete of 39 MB ended as `outcome_unknown`. One that gained over 16,384 unique values at one index
shard was `overloaded`. The causes were two: the limits were for each shard, so a transaction as a whole had none, and
all its branches on a node drew on one account.

## A limit on the whole

| Option | |
|---|---|
| The home adds up the votes | By then all 39 MB are prepared and in the logs. |
| Always evaluate first, and then prepare | Every checkout would pay another round trip. |
| **Shares at first, and exact sums in order if a share is too small** | Chosen. A small transaction pays some bytes in each message. A lopsided one is evaluated twice. |

The limits are 12 MiB and 4,096 unique values. They were chosen, not measured: three copies of the largest request, and
a quarter of an index shard's claims. The request itself went from 2 MiB to DynamoDB's 4.

## Memory

| Option | |
|---|---|
| Divide one write's 12 MiB among the branches | Many transactions at once would each hold far more than they are charged. |
| Admit the first branch, and let the others overdraw | Any number could get in by a small first branch, and the overdraft would refuse other accounts. |
| Refuse as `invalid` what does not fit the node | The limit would change with the placement of leaders. |
| **One transaction at a time holds memory outside the pool** | Chosen. Large requests' turns work much the same way. |

Only the chosen ones were built. The exception belongs to the request and not to an attempt, or the attempt in order
would find it held by the one just aborted. Nobody queues for it, so two large transactions can refuse each other at
two nodes, and are then tried again after a random pause.

## Claims of many elements

A write claimed its values one by one, in one order, so that two writes never wait for each other. 256 elements took
0.63 s. To claim all at once would deadlock two writes of the same list whenever they reach two index shards in
different orders. Now the shards are still taken in order, and up to 32 claims go to one together. On another day's
busy machine, with two index shards, four such writes took 28 to 38 ms.

The price is a rare deadlock, when two writes' claims interleave at one shard. The claims' timeout of 3 s ends it as
`unavailable`. We have not seen one.

## Swaps beside a build

A stress run had seen swaps of unique values take 2 to 11 s beside builds. We did not see those times again. But six
callers who swapped among twelve records had a slowest call of 0.3 to 0.5 s, which is a round's timeout, and only when a
unique index came or went. Our first guess was a deadlock between the claims of two indexes. It was wrong: with two
that were both ready, no round timed out.

The shards of a table log a definition at different moments. One that does not know of an index does not name the
values that it lets go there, so the other's claim has no giver. Staged, this was worse than slow: **a sound swap was
refused as a `duplicate`.** Votes now list their unique builds, and the home begins again if they differ. The model of
transfers has no definitions, so only a staged race and its planted bug hold this rule.

| Slowest swap in one run, ms | Before | After |
|---|--:|--:|
| Nothing else going on | 25 | 29 |
| A unique index is built | 169 | 142 |
| The same, with a pause | 352 | 145 |
| It is dropped | 490 | 110 |
| One is resharded | 328 | 131 |

The price is that such transactions wait while one of their shards cannot log the definition, as with a full disk.
