# The leads, and what the documents admitted

Beside the 61 listed bugs of 9fffcf1 there were leads without a script, and cases that its tests excused or its documents admitted. This is what came of each.
*Cannot be fixed* means that the nodes see the same in two histories which need different answers.

## Lost data and wrong answers

| What | Outcome |
|---|---|
| Backups from a time of two members fork the history. A catalog is restored to another moment than its shards. | [Fixed](bug-03-forks.md), by [one rule](../recovery/restore-rule.md). |
| A later backup that returns while the others reboot may win. | [Fixed](bug-later-backup.md). |
| After a restore a page lacks the row that its token names, or an old token names another write. | [Fixed](bug-05-tokens-after-a-restore.md). |
| After a restore an old `if_version` succeeds. | [Fixed](bug-versions-after-a-restore.md), but for a chance of about 2^-49 for each restore, which no rule removes. |
| A Go client's view outlives a restore. | [Fixed](bug-client-view-after-a-restore.md). |
| A unique rebuild that fails enforces nothing. | [Fixed](bug-04-unique-rebuild-fails.md). |
| Go structs read `ID` over `id`. | [Fixed](bug-go-structs-ignore-case.md). |
| When no checksums agree, the leader serves on. | [Fixed](bug-no-checksums-agree.md). |
| Two bad copies outvote a good one. | [Fixed](bug-copies-outvote.md). |
| A replica that differs serves until the next check. | [No bug](bug-copies-outvote.md): it takes a node that lies, which the promises exclude. |
| Damage to a log's last second before a reboot passes for an old copy. | [No bug](bug-log-rots-unseen.md): a write that another replica has is kept. |
| Nothing reads the Raft log in the background. | [Fixed](bug-log-rots-unseen.md): it is no write's only copy for over a minute. |
| One bad block costs a lone replica all its state. | [Fixed](bug-damaged-last-copies.md): `extract` reads around it, and [does without a lost log](bug-extract-needs-the-log.md). |
| Giving up a node that is only cut off loses its side's writes. | [Cannot be fixed](bug-an-operator-who-is-wrong.md), but they are now kept for `extract`. |
| `init` begins a second cluster if all founders are blank and the rest are out of reach. | [Cannot be fixed](bug-an-operator-who-is-wrong.md): that is a first start. Neither cluster harms the other. |
| P4 fails if both of a node's clocks stand still. | No bug: P4 may lean on their rate. `check_on_read` leans on none. |
| A benchmark once had 24 wrong answers. | [No bug of the store](bug-wrong-answers-in-a-benchmark.md): the oracle was wrong. |

## Clocks

| What | Outcome |
|---|---|
| A late heartbeat sets cluster time back. | [Fixed](bug-late-heartbeats-set-time-back.md). |
| Slow nodes refuse a right caller's own ids. 4,096 changes of the catalog refuse others'. | [Fixed](bug-slow-nodes-refuse-own-ids.md) where any node's clock agrees. The rest is **open**: no store of bounded size can take them. |
| After clocks were far ahead, a dropped table's name is unusable. | [Fixed](bug-38-one-fast-clock.md). |
| A step of 2 s makes the next restart count as a reboot. | [Cannot be fixed](bug-waits-that-stay.md): a resumed snapshot looks the same. |

## Stalls and stops

| What | Outcome |
|---|---|
| A reboot within 10 s of a death, two reboots beside a dead node, and a demoted replica that cannot stand in. Five replicas wait after a power cut. | [Cannot be fixed](../recovery/absent-voters.md). `status` names the node, and says when a give-up risks nothing. |
| Reboots in turn stall beside a silent machine. | [Fixed](bug-31-reboots-in-turn.md), with [its sibling](bug-32-dead-voter-promoted.md). |
| A learner on a dead store is waited for. | Cannot be fixed. It is asked only if a voter is given up or gone, which may have helped an old disk to promote it. It may then alone have writes (`rejoin/testdata/removed-learner-was-not-promoted-by-the-given-up`). |
| After two reboots a unique index takes no value until every shard of its table answers. | Cannot be fixed. Its disks may be old copies, and the silent shard may have a record with any value whose claim they have forgotten (`TestARestoredUniqueIndexWaitsForEverySource`). |
| A dead index shard holds up reads by key for a lease. | No bug. Only a record whose write waits too is held, once. That shard may be only cut off. If it has the change, the old record is a wrong answer, and if not, the new one makes its pages wrong (`TestNobodySeesACloseWhileAPageMayStillListItsOrder`, `TestAHiddenCloseIsRevealedOnceTheLeaseHasRunOut`). |
| Each new leader hides an idle shard's last close again. | [Fixed](bug-last-close-hidden-again.md). |
| A unique index without a majority cannot be dropped. | [Cannot be fixed](bug-waits-that-stay.md), but by `give-up`. |
| No index can be dropped whose table has a shard with no copy. | [Fixed](bug-drop-beside-a-shard-with-no-copy.md). |
| A client that reaches no replica of a shard is not served. | [Fixed](bug-client-reaches-no-replica.md). |
| `status` uses no detours. | [Fixed](bug-status-behind-a-broken-link.md). |
| Joining uses no detours. | No bug. Any one of `--peers` joins for the node. One that was cut from two of three, the catalog's leader among them, joined and got its share. A node that reaches none knows no address. |
| A leader that returned in a cluster of 300 failed requests for 5 s. | **Not reproduced, and not shown to be gone.** That run was before [detours](../recovery/broken-links.md). Of six nodes, one was cut off for 10 s, and for 18 s more reached only two, and no client. It got no leadership back meanwhile, and none of 15,000 requests failed. |
| Healthy nodes are called sick, and two can take turns. | No bug: [a false alarm](../recovery/sick-nodes.md) costs hand-overs, and changes no answer. The rests that grew too long are [fixed](bug-58-rests-that-were-cut-short.md), and so are [leaderships that never returned](bug-leaders-never-return.md). |
| A filter that few rows pass runs out of time. | [Fixed](bug-25-rare-filter.md). |
| A rebuild starts again if its receiver restarts. | [Fixed](bug-rebuild-after-a-receivers-restart.md). |
| A rebuild may never end under heavy writes. | [Fixed](bug-53-slow-rebuilds.md) down to an eighth of their rate. Below that `status` names it. |
| Two idle damaged logs wait for an operator. | [Fixed](bug-log-rots-unseen.md). |
| Deletes do not reach a full follower. | [Fixed](bug-50-full-node-never-recovers.md). |
| A node stops if its ballast is taken, or after five restarts for damage. | [Fixed](bug-node-stops-for-good.md). |
| `--memory` is a goal and not a wall. | The collector's limit is soft, so what a node holds must be bounded. Wherever that was found not to be so it is fixed: bugs [43](bug-43-hung-disk-fills-memory.md) to [46](bug-46-shared-pages.md), [answers between nodes](bug-costly-reads-keep-the-lane.md), [ended requests](bug-ended-requests-are-kept.md), [spread pages](bug-spread-pages-are-not-charged.md), [scans](bug-scans-hold-rows-uncharged.md), [cgo](bug-malloc-keeps-large-blocks.md). It held [with nine times as much data](../testing/attack-larger-than-memory.md). It is **still no wall**: one attack reached 359 MiB of 256 after its fix. |

## Security

| What | Outcome |
|---|---|
| Nothing recovers a panic in a gRPC handler. | [Fixed](bug-panic-in-a-request.md). |
| A node that is cut off accepts a revoked certificate. | [Fixed](bug-cut-off-node-and-revoked-certificate.md) for all that needs another node. The rest is **open**, and cannot be fixed. |
| Python shows an API key in an exception. | [Fixed](bug-python-shows-api-key.md). |
| A table's admin can push others' entries out of the audit log. | [Fixed](bug-audit-entries-pushed-out.md). |
| Audit entries are lost with their disk. | [No bug](../testing/attack-security.md): they are logs, and the guide says to ship them. |
| Many keys together take a node. | [Fixed](bug-a-few-keys-take-everything.md). |
| Forged tokens, floods of lookups, and large gets and scans slow a bystander. | [Fixed](bug-costly-reads-keep-the-lane.md) for one key. **Open** for a hundred together, under which [4 of a bystander's 4,067 calls failed](../cluster/hostile-clients.md). |
| A lost cancel runs to its deadline. | [No bug](../cluster/hostile-clients.md): the work stays charged to its account. |

## Tests

| What | Outcome |
|---|---|
| The simulation let two accounts share an email after a failed rebuild. | [Fixed](bug-04-unique-rebuild-fails.md), and the excuse is gone. |
| It restored nothing across a change of the catalog, and used no token after a loss. | Fixed: it [does](../recovery/restore-rule.md) [both](bug-05-tokens-after-a-restore.md). |
| It set callers' clocks to the nodes', and excused most refusals of ids. | [Narrowed](bug-39-clocks-set-right.md). "Too old" is now excused only by ids that a shard took (`expiry-covers-all-earlier-times`). |
| It excuses a demoted replica's wait, and plays the operator. Tests were turned round to demand waits. | No bug: those are the waits above. |
| It excused refusals while a link was cut, always restarted after damage, kept random tables out of disasters, and switched checks off for good after a give-up. | Narrowed, each of them, in `internal/lab/sim`. |
| It draws no slow monotonic clock. | It now does, where no wall clock jumps. That found no bug. |
| Four seeds failed. | Fixed: bugs [7](bug-07-intents-of-a-lost-term.md), [32](bug-32-dead-voter-promoted.md) and [58](bug-58-rests-that-were-cut-short.md), and [a hand-back](bug-hand-back-by-an-older-view.md). |
| The test of a slow rebuild held by its seed. | [Fixed](bug-53-slow-rebuilds.md). |
| A scene of `TestRaces` took 167 s. | [Fixed](bug-slow-scene-of-testraces.md). |
| The other changes of tests since 7519856 | No bug: they were found as strict, or concern no promise. |
| Some rules have no test. | Each now has one: the three [of leases](../speed/leader-leases.md), the two of demotion (`TestADemotionIsSealed`, `TestANewLeaderSendsNoEntriesToAReplicaWhoseVoteIsUndecided`), and that on vectors from a replica that was given up (`TestAVectorOfAReplicaThatWasGivenUpGetsNoAnswer`). |
| Some rules have no model. | No bug. Old majorities [have models](../recovery/restore-models.md) now. So has the mending of holes. Other damage, and give-ups beside old disks, are still held only by the simulation and by `rejoin`'s scenarios. |
| Chaos restored no majority, and damages one disk at a time. | It now restores two of three (`restored-majority`). Two damaged disks are left to the simulation and to directed tests. |
| A page of the journal called seeds 19969 and 1988 open. | [Mended](../testing/planted-bugs.md). |
| The documents named tests that were gone. | Fixed, and held by `TestEveryTestThatADocumentNamesExists`. |
