# Checks of the fixes after 0.2.0

## Testers

Each tester read code, and then showed its finds on unchanged programs, with a control. The first three had 0.2.0. The others had a batch of our fixes.

| Part | Finds | Of those, made by a fix | Still open |
|---|--:|--:|---|
| Load beyond the capacity | 2 | | |
| Clients and feeds | 5 | | A part of the reused `ClientRequestToken` |
| The operator's tools | 3 | | |
| Fixes of guards, clients and imports | 5 | 3 | |
| Fixes of indexes and overload | 2 | 2 | A table's own costly pages beside a locked record |
| Fixes of the standby, tokens and feeds | 6 | A part of 1 | |
| Fixes of disks and clocks | 4 | 2 | |
| The fixes of those finds | 5 | 5 | Emptied logs on all machines; a copy that is started twice; logins for 4 s beside a dead follower and a stalled source |

Every batch of fixes had holes, and the last was no better than the first. Nobody has yet tried to break the last two fixes, of the lock file and of a pool's line.

**A copy that is started twice.** A copy counts as a guest only in its first run, since the note that it has taken no part is in memory. After a second start it outranks its
paused original, which then waits for a dead third node. The note should be stored with the incarnation. That changes a safety rule, so it needs the model first. [It was mended later](../bugs/bug-copy-started-twice.md), without the note.

## The outside scripts

At 2ed25183, 384 of 390 passed and none failed. The other six could not be staged, as with 0.2.0. The five scripts of collapses are not among them.

## What was not measured

For about an hour the host withheld 16 to 54% of the CPUs, so no cost of these fixes was timed against 0.2.0. The worst hour was void before and after.

Three failures under a load average of about 300 were not traced, and did not recur: `TestEveryCallSucceedsWhileALinkIsCut`, a lag of 13 s in the audit of
`TestEveryPromiseHoldsThroughAnUpgrade`, and a tester's cluster that had no leader for 60 s after its start.

## After the work on speed

Two more testers tried the speed changes and the fixes beside them. Neither saw a lost write, or a wrong page or login.

| Find | Done |
|---|---|
| Logs that were emptied just before a stop, or during a start, still took nodes down | [Fixed](../bugs/bug-emptied-logs.md), but for all nodes at once while they start |
| A `no-scans` key's slow count was refused, in three forms | [Fixed](../bugs/bug-count-scans-for-a-no-scans-key.md), but with `after`. Its message for an inexact count blamed an upgrade, and was mended. |
| `restore --at` lacked writes after clocks that stepped in three other patterns | [Fixed](../bugs/bug-jump-between-two-cuts.md) |
| Longer cycles and commit intervals across a network added 60% to writes at round trips of 2 ms | Taken out |
| A merge leaves a late import's absent lines in doubt, as a split does | The guide says so. |

One checked over a million logins and 840,000 pages and totals against a model, beside kills, pauses and reshardings. Neither tried slow disks, and the second no mixed versions.
A lead: clocks that creep ahead by under 5 s at a time and then step back may go unnoticed by a backup. The 83 outside scripts of the open bugs passed, 81 of them at 91b0f8cd and two at d0578a75. The earlier bugs' scripts and those of the collapses were not run again.

## At the limits, and the last leads

Three testers had d6c6c104, and the others a batch of the fixes that followed. Each bug has its file in [bugs](../bugs/README.md).

| Part | Finds | Made by a fix | The worst | Still open |
|---|--:|--:|---|---|
| The core beyond its capacity | 3 | | Collapses by counts, large transactions and kept totals | The last two, in part |
| Clients and protocols, held to the promises | 4 | | A transaction under a reused token was acknowledged and not made, beside one wrong clock. | |
| The operator's tools | 6 | | A retry counted twice after a promotion, and `restore --at` lacked writes. | |
| Fixes of indexes | 3 | 3 | A record that a rebuild passed over stopped standbys. | |
| Fixes of recovery | 4 | 1 | A mended replica waits for a dead node. | That one |
| Fixes of guards and standbys | 4 | 2 | A revoked key came back, and `restore --at` lacked writes. | A revocation during a trial, and one beside a lapsed backup |
| Fixes of overload | 2 | 1 | Counts were refused beside four long sums. | A crowd on a spread value's counts |
| The fixes of those finds | 5 | 2 | `restore --at` lacked writes beside one faster clock. | None. The other four were mended later: [two of places](../bugs/bug-earlier-backup-at-a-reused-place.md), [a trial](../bugs/bug-switch-during-a-trial.md) and [a guard](../bugs/bug-revocation-stops-the-cluster.md). |

The first checked 3.0 million writes, 1.9 million pages and 790,000 logins in overload, beside about 130 faults, with power cuts that lose unsynced writes and slow disks. None was lost or wrong.

The second recorded 192,806 calls by all five kinds of client under 481 faults. Those runs had what no earlier one had: TLS, wrong and paused clocks, delayed packets, and DynamoDB's writes and streams.
They had no deletes or walks, and the machine was too busy to judge speed or service during a fault. The promises on backups, operating, limits and security, and about 30 others, have still not been held to a record.

We found four more ourselves: [a surge](../bugs/bug-surge-collapses-a-lane.md), [an abandoned disk](../bugs/bug-abandoned-disk-outranks-a-restored-node.md), [twins that both exit](../bugs/bug-twins-start-together.md), and
[the top merchant's pages](../cluster/billion-again.md#the-top-merchants-pages-collapse-open).

Leads that were not settled then:

- A recorded run had two needless `cursor_expired` on a local index, in 2.77 million checks beside reshardings and faults. Another tester saw two in 0.2.0 as well. They are not traced.
- A restore that takes long may accept an older manifest for its API keys, and so revive revoked ones. [It did](../bugs/bug-older-manifest-revives-keys.md), and is fixed.
- A key that is revoked between two tries of a DynamoDB write may give a 400 for a write that was made. [It did](../bugs/bug-revoked-retry-denies-a-write.md), and is fixed.
- A token's holder on a dead shard may fail transactions whose own shards are well. [It does](../features/token-holders.md#a-holder-on-a-dead-shard), and that stays.
- The catalog dates drops, request ids, holds and promotions by the same clock that misdated tokens. [It did](../bugs/bug-catalog-dates-by-one-clock.md) for drops and promotions, and is fixed.
- Transactions on a hot record, and filtered pages that few rows pass, fell to a third of their capacity or less in overload. Those were seen once, and not repeated.
- `replicas verify` twice said that a shard was not known to be alike, after an undone drain with mixed versions. 23 more runs did not show it.

**CI on a busy machine.** At 01ed8023, with a load average of 150 to 200, a script lacked its types, chaos lacked a failpoint, and two fault runs answered too few consistent queries. [Those were mended](strict-again.md).
At 1b9e992c, with a load of about 85, two clients' tests lacked `--force`, and `TestAClusterUpgradesFromFormat5UnderLoadAndCanGoBack` failed. There both peers took n1 for down, with no broken connection, just as `replicas verify` ran, so five of its replicas were not compared.
That fits a stall of 350 ms, but its log shows nothing, and we have not traced it. Four more runs side by side passed. It [failed again](../bugs/bug-short-stall-fails-replicas-verify.md) at 996acde1, in a fresh clone on an idle machine, where all else passed.

At 1b9e992c and a change of documents, 384 of the 390 outside scripts passed, without their controls. The six that [have stand-ins](stand-ins.md) could not be staged.

## The last checks

A run of CI at 9da4970a failed on two unit tests that had always passed. [Those and their kind](tests-that-failed-by-chance.md) came first. Three testers had 9da4970a, and four had the fixes that followed.

| Part | Finds | Made by a fix | The worst | Still open |
|---|--:|--:|---|---|
| The core beyond its capacity | 3 | | [Three queues](../bugs/bug-queues-serve-the-expiring.md) served only what was about to time out. | |
| Clients, held to the promises | 2 | 1 | Two counts crashed two nodes of three, with no fault. | [An inexact scan's segments](../bugs/bug-segments-lack-a-moved-row.md) |
| The operator's tools | 2 | | An old side understated its lag, and undoing a trial dropped the standby's own tables. | A part of each |
| Fixes of recovery and cursors | 2 | 1 | An abandoned disk stopped all shards after a restore from before the upgrade. | A part of that; twins, whose fix is taken out |
| Fixes of overload | 2 | 2 | A third of the plain pages with bounds were refused beside full ones. | |
| Fixes of guards and standbys | 3 | 2 | A switch back passed for a trial beside fast clocks. | Two cases in which a trial costs own tables |
| The outside checks | 1 | 1, probably | A woken original called itself the copy. | |

None saw a lost write, or a wrong page or login. Nobody has tried to break the second try of a relayed page, the bound on a machine's notes, or a twin's new message.

These ran at a94da515, on a machine with a load average of up to 630. The product has since changed only in those notes and that message.

| Check | Result |
|---|---|
| The outside scripts | 382 of 390 passed, and none failed. Six never can be staged, and two could not that time. One of those passed when run again. The other, of a client beside a cut-off node, failed one of four more runs. A copy of it failed at 9da4970a too, in what looks like the known wait after a demotion. |
| The controls of the open bugs' scripts | 83 of 83 |
| The outside plans, with seed 70317 | 27 of 33 held, and one cannot be staged. `twin` broke as above, and `disks` by the known wait after a backup from before a re-imaging. Two missed limits of time, and one broke by a rule that missed a row's move. Those three held when run again. |
| Six recorded runs with new seeds | Four held. Two broke only the 2 s of lag, and held when run again at less load. |
| A cluster, a backup and a standby of 0.2.0, upgraded under load and faults | Both runs lost nothing, as in twelve runs of earlier commits. |
| All planted bugs | 471 were caught. [Three](escaped-bugs-of-disks.md) and [three more](escaped-bugs-of-logins-and-twins.md) escaped, and are caught now. |
| 20,000 new schedules, from seed 13000000 | **Four failed,** and all are open: [a catalog of five waits](../bugs/bug-voter-that-stayed-up-is-behind.md), [replicas wait for each other](../bugs/bug-replicas-wait-for-each-other-after-a-move.md), [a hand-over is ignored](../bugs/bug-hand-over-ignored-during-a-move.md), and [one is staged wrongly](../bugs/bug-simulation-misses-a-retirement.md). |
| The models' full checks | All ended as expected, in 70 minutes at 9da4970a. The one model that came later is among the quick checks. |

Of 4,500 new schedules at 9da4970a, four failed: two by [the rule on cursors](../bugs/bug-cursor-refused-without-a-move.md), one by the abandoned disk, and one by [a late give-up](../bugs/seed-of-a-late-give-up.md).

CI on the same overloaded machine, at f6e856d7, failed six process tests. They missed limits of time, of lag or of progress, and gave no wrong answer. We did not trace them further.
It then passed in two fresh clones: at ab214329 beside the schedules, and at 80e25553, in 19 minutes. At that commit each of the five scripts of collapses passed three times in a row, without its control.

More leads that are not settled:

- With the catalog down, `certs revoke` revokes a paused node's certificate without `--force`.
- Seven nodes on four CPUs with 2,150 HTTP callers had 3 to 7 s of lag and few refusals, on a very busy machine.
- Transactions of two records with timeouts under 0.5 s dipped to 2% of their capacity for some seconds. A flood of sign-ups for one taken email had up to 30% of other logins refused.
- A crowd of pages with bounds on a value that is spread 12 wide had 76% of its first pages refused, as before their line.
- Beside a throttled index, the fixes of overload may fail more calls: 40 against 8, in one run each.
- On a starved machine `status` once called two running nodes down, and advised giving them up.
