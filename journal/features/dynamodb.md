# DynamoDB's protocol

**The problem.** Only Go and Python had a client. Every language has an SDK for DynamoDB, whose users want what we have: a global index that is never wrong, and one that is unique.
[The guide](../../docs/dynamodb.md) says what came of that. This page has the decisions, the outside suites and the cost.

## It only translates

The front end parses, checks and words errors. Conditions and updates become the trees that our own API has, and the shard evaluates them under the record's latch.
A loop of a read and a conditional write would have needed nothing from the engine, but 1,000 increments made that way had cost 5,522 conflicts.

Filters are the exception. DynamoDB counts `Limit` before the filter, and names the last row that it read, so the front end reads rows unfiltered and runs the shards' evaluator itself.
That moves up to a megabyte for a page that may come back empty, which is also what DynamoDB charges for.

## A retry takes effect once

[Our request ids](late-tries.md) carry a time, so a shard can refuse those that it has forgotten. An SDK's tries share only a random invocation id.

| Option | |
|---|---|
| No id, as DynamoDB has it | A lost reply counts an increment twice, and fails a sign-up on its own `attribute_not_exists`. |
| Take random ids, and keep their results for ever | Unbounded. We had just deleted that. |
| Refuse every retry that has no result | Safe for retries, but each write that meets a dead node would fail. And a first try that is late is still taken. |
| Put the SDK's time of signing into the id | It is in whole seconds, by the caller's clock. A slow clock could not write to a table that had just been created again, and a fast one would have others' ids refused. |
| Stamp each try with the time at which it is read, and look its result up without the time | Built first. A try that lies in a frozen node's socket until its twin's result has expired gets a fresh stamp, and is made again. |
| **That, and take a try only within two minutes of its signing** | Two stamps then differ by at most four minutes plus the time between the signings, whatever any clock says. The shard refuses a try if any result within eight minutes of its stamp has expired. |

**Wrong guesses**, both in the first version, and found by reading it against the promise.
- That the shard need only look at results with later stamps. A retry can be held up until the result of its first try, which has an earlier stamp, is gone.
- That a stamped id could be a UUID of version 8. Any caller could then have sent one by mistake, and got the weaker promise without a word. It is a field of its own, `stamped`, and other ids are treated as before.

**What is left.** A caller that is itself paused for over ten minutes between two tries signs a retry that no bounded memory can tell from one whose first try was lost.
A try can also reach the next table of its name: to refuse that, a table that is created again would have to refuse writes for eight minutes.
If most nodes' clocks are set back by over two minutes, stamped writes can be refused until the clocks have passed the expired times again. The guide states the first two. The simulation draws no stamped ids:
they are held by `TestStampedTriesTakeEffectOnceWhicheverIsLate`, and by increments through the Go SDK while a node is frozen and killed.

### The second design: the time of the signing

The design above had two faults once tables handed on the times of their ids. A late try took effect in the next table of its name, which seed 134 of the simulation showed.
And any expired id within eight minutes had stamps refused, also an ordinary one from a clock that had been ahead. No stamp can be drawn again to get round that.

| Option | |
|---|---|
| Stamp a refused try again, with the time that the refusal names | A late try would then look new whenever clocks had been set back. A clock may make a write wait, but not make it twice. |
| Hand the invocation ids on to the next table | Exact, but only for as many as the catalog can hold. The rest would need a second rule. |
| Have the next table refuse all stamps within the spread | Dropping, creating and loading a table would fail for minutes. |
| **Stamp a try with the time of its signing, and keep stamps apart from other ids' times** | Chosen. All tries of a call are stamped by one clock, so lateness no longer matters. Our objection to this had been that a fast caller would have others' ids refused, and keeping them apart ends that. |

Stamps lie in the same spans as negative numbers, so splits and drops hand them on with no new field. A dropped shard widens its stamps up to the end of the present second, and the next table is created after that.
The price is that a caller whose clock is slow by some seconds waits as long to write to a table that was just made again. A call that is still being retried after that can be made in both tables.

Three mistakes followed. The first version looked stamps up in their own spans, and still noted them among the others, so nothing was refused; an old test caught that.
The rule that delays an expiry which would refuse fresh ids no longer saw stamps, which seeds 446 and 6673 found.
And we still let stamps be two minutes ahead, so one fast caller had the next table refuse everybody for that long: 3 of 520 schedules with stamps failed so.
Making the creation wait would have taken as long, and cutting such a stamp down to the present would have let its late tries through. So a stamp may be only 15 s ahead, like any id, and a wrong clock costs only its owner.

A change of a table keeps its id in every try. If the catalog refuses the present itself, a prompt try takes the time that the catalog names. It also gives `seen_version`, except for a creation:
of two callers who create one table, one must hear that it exists.

A test of a wrong secret failed now and then, because the call *succeeded*. The node was right: AWS's SDK for Go keeps its signing key by the access key id, and had signed with the secret of the call before.

## Signatures without stored secrets

To check SigV4 a node needs the secret, and the catalog keeps only its hash.

| Option | |
|---|---|
| Store the secrets | Each node's disk, and each backup of one, would give every key away. |
| Derive them from a secret that only nodes hold | The same, and one more secret to hand out and replace. Keys that exist would not work. |
| **The access key id is the secret, masked by its hash** | Nothing new is stored, and every key works. An id in a proxy's log tells nothing, and neither does a disk. Both together give the secret. Hashes are never shown to callers. |

## One order for a stream's shard

A consumer of a stream saves one sequence number of at most 40 digits, and resumes from that alone. Our cursor has a time for each of the table's shards, and an idle shard's time stands still.
Sorting a page by time is not enough: a shard whose clock is behind can later commit below a number that was given out, and a consumer that resumes would skip that change.

| Option | |
|---|---|
| A stream shard for each table shard, with parents and children as in DynamoDB | The catalog would have to keep dead shards and their last times for a day. That is new stored state, and no translation. |
| Give out only what is some seconds old | Right only while clocks are. |
| Number the records in a log of their own | Every change is stored once more. |
| **Fixed segments, given out up to the time that all their shards have reached** | Chosen. A shard that is behind is moved on by a backup's cut. That costs it one Raft entry for each poll that finds a newer change elsewhere, and nothing while the table is idle. |

Only the chosen one was built, and its cost has not been measured. A sequence number is the commit time and a hash of the key, since a transaction's changes share a time. It has no room for the timelines that an iterator carries.
A backup's cut needs the admin right, because its caller picks the time. A stream's needs only the read right, since its time always comes from a shard's answer. A sequence number from the future is refused.

In one run by boto3, four writers made 10,190 changes while the table went from 2 shards to 7, 1 and 5, one node was frozen for 4 s, and another was killed.
One consumer followed iterators, and one resumed from its last sequence number for every page. Both got every change once and in order. That run is not among the tests, and the simulation does not read streams. `chaos` now does.

A later review of that right followed each time that reaches `Cut`. It is 1, a position that a shard has just named, the time
of a stored change, or a sequence number that every shard has passed. An altered iterator supplies only where a read begins,
and a cut ignores that for its time. The right is checked on the table that is cut, a cursor of another table is refused,
and no change is returned. So the read right stays. A reader can cost a shard a few log entries for each poll.

## PartiQL

Statements are parsed into the same trees as expressions. Rewriting them as the text of expressions would have reused that parser, but with its 4 KB limit and with errors about text that the caller never wrote.
A `SELECT` always applies its whole `WHERE` as a filter, so its plan can be simple: it need only read no less than what matches. The price is that `(pk = 1 AND sk = 2) OR (pk = 3 AND sk = 4)` reads both partitions whole.
A batch reports each statement's error, except for a write in doubt. That fails the whole call, since the SDK's retry has the same id and the application's would not.

## Outside suites

Neither is in this repository. Both ran against three nodes on loopback, without TLS.

**Parity** (nubo-db/dynamodb-conformance, at 0ba4393) has 601 tests. 96 need transactions, PartiQL or streams, which we refused at first. Of the other 505, **504 passed in one run and 505 in the next two**.

| Failure | Reason |
|---|---|
| Query, GSI: "queries a composite GSI (gsi2) with hash and range", in the first run | It waits until one global index has its items, and then reads another without waiting. That may be behind, here as in DynamoDB. Nothing was changed for it, so it can fail again. |

After the merge with the rest of the store, 505 passed in each of two runs. Those used the newest packages that the suite allows, since one in its lock file was not to be had.

Transactions came later. Of the 103 tests in the seven files that version 3.3.0 of the suite has for them, **99 pass**. One sends 3.5 MB, where we take 2 MiB. One wants a repeated
call to report read capacity. Two want other words for an update that empties an index's key. Its file `itemSizeBySurface` also failed 10 tests, which want `UpdateItem` to refuse items just under 400 KB.

With transactions, streams and PartiQL, **599 of the 601 at 0ba4393 passed** and none was skipped. That was one run, on a machine with a load of over 300, again with the newest packages.

| Failure | Reason |
|---|---|
| TransactWriteItems: "total item size approaching 4MB succeeds" | A transaction may have 2 MiB here. It failed until that limit was raised. |
| Query, GSI: "queries a composite GSI (gsi2) with hash and range" | It found no item. This is the test above, which reads an index that it has not waited for. |

Once a transaction could have 4 MiB, **all 601 passed**. That too was one run, with the newest packages.

Parity's score says little of other programs, so before those three features we also ran 25 files of **ScyllaDB's tests of Alternator** (at f4a4091ca2), which are meant to pass on DynamoDB, with their expected failures switched on.
Of 871 that apply, 813 passed at first sight and 850 after a round of fixes. These would have hurt an application:

- `KeyConditions` beside a `FilterExpression` or a `ProjectionExpression` was refused.
- An `UpdateExpression` that only removes made an empty item.
- 149 alternatives, each in its own brackets as a builder writes them, were too deep.
- `CreateTable` said that there was no such table, if another caller deleted it at once.

| The 21 that still fail | |
|---|--:|
| We refuse as DynamoDB does, in other words or with another exception | 6 |
| They expect Alternator's own behaviour for keys of several attributes | 5 |
| We take what DynamoDB refuses: `list_append` inside itself, and `ExclusiveStartKey` in a query of a table without a range key | 2 |
| A table's or an index's name may not begin with a dot | 2 |
| `DeleteTable` describes more of the table, and `BillingModeSummary` lacks a time | 3 |
| DynamoDB charges a scan of one small item four units, for no documented reason | 1 |
| The test meets another's item (it passes alone), or its two threads each expect the other's tag to stand still | 2 |

## What it costs

`ledgerline bench steady --nodes 3 --share-cpus --duration 15s --clients 8`, with 20,000 accounts, 40,000 orders and six shards for each table and index; then with `--http`, and with `--dynamodb`.
The three took turns. **Nodes and generator had four CPUs, shared with other work**, on a machine with a load of 44 to 66. So the tails are mostly the machine's:
the figure in brackets is the p99 of a bare round trip in the same run. No run had a wrong answer. Signatures were not checked, since there was no TLS.

| Rate | The slower lookup's p99 in ms: Go client | HTTP | DynamoDB | The servers' µs for each operation: Go client | HTTP | DynamoDB |
|--:|--:|--:|--:|--:|--:|--:|
| 500 | 1.3 (1.0) | 4.7 (2.6) | 4.7 (2.7) | 901 | 1,296 | 1,221 |
| 500 | 3.3 (2.8) | 5.4 (2.9) | 6.9 (4.4) | 948 | 1,133 | 1,354 |
| 1,500 | 8.8 (6.1) | 27 (14) | 80 (43) | 513 | 599 | 639 |
| 1,500 | 16 (9.1) | 26 (15) | 17 (10) | 523 | 649 | 728 |
| 1,500 | 7.0 (5.4) | 20 (12) | 63 (43) | 470 | 672 | 673 |
| 1,500, profiled | | | 72 (44) | | | 626 |
| 3,000 | 17 (10) | 5,571 (2,540) | 309 (186) | 266 | 400 | 348 |

At 3,000 those CPUs were too few for HTTP and DynamoDB, and many writes were refused as overloaded. So were a few in two of DynamoDB's runs at 1,500.
An operation costs 1.2 to 1.4 times what it does by the Go client, and about what it does [by our own HTTP](../speed/http-cost.md). Its tail was longer than HTTP's in three of the five lighter pairs, each time with the round trip's. It has yet to run on a quiet machine.

In the profile, decoding JSON was 3% of the nodes' time, and parsing expressions under 2%. Looking for an earlier result was 5%: a stamped id cannot use the leader's list of recent ids, so each write reads the engine once for each epoch.
A short run has one epoch and a long one three, so expect that to grow.
