# Holding the data operations to the store's rules

**The problem.** [Conditions, updates, batches, expiry](data-operations.md) and [DynamoDB's protocol](dynamodb.md) were built on a branch.
Meanwhile the store gained rules: every byte is charged, a panic ends one request, tokens name eras, and a full disk keeps tombstones.
The merge compiled without obeying them. We listed the hazards by reading, and then used each feature as a newcomer would.

## Wrong answers

| Bug | How we knew | Fix |
|---|---|---|
| `"if_version": null` was no condition. A row of an ordinary index has no version, and most languages send that as null. | The same bug in the Python client | It is `invalid`. |
| The retry of a delete with `return_old` on a full disk got the *next* record of that key. The write that replaced the tombstone asked the hidden record whether it was still needed, and only the tombstone knew. | A test of the hazard, once it also created the record again | Ask the tombstone. |
| A batch's token kept one position for each shard. It dropped earlier eras, and its table's name, so a lost write could go unnoticed. | It was shorter than its own writes' tokens. | It merges tokens by the function that sessions use. |
| An `include_all` index on a nested path would have held only the indexed fields of a record over 4 KB. | Reading the conflict: one side had begun to cut large records down first. | The entry takes the whole record. |
| A type on a nested field was accepted, and never checked. | Use | It is checked by its path. |
| An expiry field with a dot was accepted, and nothing nested expired. | Use | It is refused. Making it a path would delete items that DynamoDB keeps, where such a name is flat. |
| The command line gives a batch one request id, so two equal updates of one key counted once. | Reading | It refuses a key that occurs twice. An id for each write would have broken `--request-id`. |

Version 0 stays legal. It means "absent", programs rely on that, and it is a real condition: a write with the 0 of an index's row fails for every record that exists.
It does pass a `put` if the record has been deleted since. We considered giving such rows an impossible version in Go, but programs compare that field with 0.

## A gap in the checks

A planted bug in filters on paths outlived 80 schedules, though the first 9 used to catch it. Clients send plain comparisons in the short form that older nodes know,
but the simulation and chaos sent only trees, so the form that is used most went unchecked. They now send both, and seed 2 catches the bug.

## Memory

Three nodes with `--memory 512MiB` shared three cores of a loaded machine. The figure is the largest peak resident size of any node, in one run each.
The batch has 1,000 puts that fail `if_absent` on a record of 400 KB, and ask for it with `return_on_failure`.

| | One batch at a time | 48 batches, 16 at a time |
|---|--:|--:|
| At first | 516 MB | 688 MB |
| With only 64 calls under way, and refusals charged at the shard | 495 MB | 721 MB |
| Also copying the texts of a result whose record is cut | 229 MB | 315 MB |

**The wrong guess** was that too many records were in flight. The cause was that replies are decoded in place, so an error's short message kept its whole 400 KB alive after the record had been cut.
We did not measure the copy without the window. The window stays, since it lets a batch of gets stop reading once its reply is full.
Its price is that 1,000 updates that return their records took 69 ms instead of 37. Puts have no window. If no call ends for 50 ms another 64 begin, so a shard that is down holds up no others.

Of 48 writes with conditions of 3.8 MB, 16 at a time, 44 ended in `outcome_unknown`. That was no timeout: a node that had no room for a large body could not tell whether it was a retry.
It reads such a body to its end anyway, so it now looks for the word as it goes. The same 44 now get `overloaded`, and the other four `invalid`.

Trees are charged by their nodes, DynamoDB's expressions by their length, and its replies by what they take beyond twice their records. Its large texts take the same turns as our own JSON.
Our own HTTP charges a write's trees just after it has built them, since to count commas beforehand would charge every large record for lists that it does not have.
DynamoDB's calls now enter by the same function as all others. We expected their headers to have gone uncharged, but the test of that passed before the change too.

Expiry timers could take 16 MB in each shard. A pool for all of a node's timers would have left nothing to the shards that came last. So each has half the room of its cache, which shrinks as the node gets more replicas.

## Small and large inputs

These are medians of 5 to 50 calls by HTTP, on the same three cores.

| | Small | Large |
|---|--:|--:|
| Increment, in a record of 20 bytes and of 400 KB | 1.7 ms | 3.4 ms |
| Batch of 10 and of 1,000 puts | 3.9 ms | 43 ms |
| Batch of 10 and of 1,000 gets | 1.7 ms | 25 ms |
| Page of 50 and of 1,000 rows of a local index | 0.9 ms | 4.1 ms |
| Append to 1,000 and to 60,000 numbers | 1.7 ms | 18 ms |
| Add to a set of as many | 2.0 ms | 28 ms |
| `contains`, in a list of as many | 1.8 ms | 10 ms |

100,000 records that were all due, with a unique and a local index, were gone at the first look, after 5 s.

The worst gap was a refusal: `contains` on 60,000 numbers was "too much work", and a set could grow until nothing could be discarded from it. An integer now counts as one step, and a record gets a step more for each byte.
Joining lists without taking them apart made no measurable difference to an append (17.6 ms before, 17.7 after), but it keeps a long list within the bound.

**What is left.** A key has one commit at a time, so 1,000 increments of *one* record took 1.3 s. About 500 sums of decimals in one update are still too much work.
