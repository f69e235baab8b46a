# An attack on HTTP on the loops, primaries and the engine's filters

Someone who had written none of it read the changes since `4f2335ca`, and tried the likeliest faults on real processes.
No write was lost and no answer was wrong. Two bugs were found and fixed:

- [A query of an unfinished index stopped a node with costly checks](../bugs/bug-query-of-a-build-on-a-loop.md).
- [A give-up failed when it made its own node start again](../bugs/bug-give-up-is-cut-off.md).

## The load

A throwaway client spoke HTTP over raw sockets. It split requests, sent a second before the first reply, hung up, reset
connections, read slowly, and used timeouts of a millisecond. Twelve writers changed 48 records that had four indexes,
one of them over a list, by puts, increments and transactions. Other connections made gets, counts and scans, and calls
in DynamoDB's protocol, with replies of up to a megabyte.

Each record's state followed from its counter. So any row, from any index, showed how far its record must have got,
and no later answer from another index could be older. That is the rule that a write's primary could break.
The client also checked tokens, lag and the change feed, and at the end ran `index verify` and `replicas verify`.

Meanwhile the table and its indexes were resharded, an index was dropped and built again, and backups were taken.
Nodes were killed, stopped and frozen. The machine's load average was between 70 and 240.

| Commit | Run | Result |
|---|---|---|
| `7f9e01bb` | Four nodes | Held. A bug of the client ended its gets and scans early. |
| `7f9e01bb` | Four nodes with TLS, upgraded from `07279f2b`, one of them back and forth | Held. |
| Just after `7f9e01bb` | Three nodes with `-race` | **Failed** once, by the client's error: it took an unknown lag for none. No race. |
| `20796429` | Five nodes with failpoints, upgraded | **Failed:** all five died of the first bug. |
| `d0a74e19` and the fix | Five nodes with failpoints | Held, with 71 queries of a build. |
| `58b9d11f` | Three nodes, upgraded, with a log of 4 MiB; twice all were killed | Held. |
| A trial merge of the changes up to `452c8394` | Three nodes with `-race` and TLS; twice all were killed | Held. No race. |
| `a7fa6843` and the second fix | Three nodes, almost without pauses; three times all were killed | Held. |

## Other runs

- **The blocks' fingerprints,** at `20796429`. One node of `07279f2b` was filled, upgraded, and restarted between rounds of writes.
  Its indexes had 133 values, among them empty texts, zero bytes, long common prefixes and extreme numbers. Every page agreed with a model, eight times over.
- **Assertions that are now on in releases,** at `d0a74e19`. 9,177 queries, scans and reads of the feed had damaged or
  misplaced cursors and tokens, and odd ranges. Each got a page or `invalid`.
- **A give-up during a claim** failed twice by the second bug, and passed with its fix.
- **The log's file that is filled ahead,** at `6a2358d0`. `TestRealProcessesLosePower` passed with three replicas and with five.

## Changed tests

Three replaced tests were weaker than the old ones, and were made stricter.

- No simulation demanded any more that a copied directory catches up unaided. `TestAPowerCutNeedsAnOperatorOnlyUntilACopyHasCaughtUp` now does.
- `TestASplitOrAMergeAloneRefusesNoLargeEntry` allowed every error but `overloaded`.
- `TestNoWriteFailsOrRepeatsWhileNodesDo` raised `--shed-after`. `TestAKillOrAFreezeAloneRefusesNoWrite` keeps the default in the simulation.
  Work takes no time there, so only the tests of `admission` hold the rule for the burst of work after a failover.

## What was not tried

Data larger than memory, reboots under this load, full or hung disks, restores of the backups, and the Go client under load.
The changes for slow machines were only read, and the division of the base leader into packages was only run.
Whether any connection moved between loops was not measured.

From reading alone: a connection that is lent to a loop is not read while that lane is blocked, as by a hung disk.
Its call then cannot end at its `timeout_ms`, and the caller needs a timeout of its own.
A second reading doubts that: another goroutine takes a blocked loop over, and `TestTheSocketsOfEveryStuckLoopAreStillRead` holds it to reading the sockets. No test makes a call by HTTP beside a hung disk.
