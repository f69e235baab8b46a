# The work that CI refused

Commit `40ab17a`, on top of `9fffcf1`, holds a round's work that never landed, since `TestTheClusterOutlivesAllItsDisks` failed (bug 1). The history keeps it, without its tree.
Its own commits, and the branch `saved-view-first` that its journal names, are gone. We read its journal, and the changes to the code that `9fffcf1` shares with it, for fixes of bugs that `9fffcf1` has too.

## Brought over

Each has a test that failed before its fix.

| Bug | |
|---|---|
| [An index missed that its restored table had lost a change](../bugs/bug-lost-change-pushed-during-a-fetch.md) | The test is new. |
| [The last voter panicked at every start](../bugs/bug-removed-all-voters.md) | |
| [An index whose drop the catalog had forgotten refused for good](../bugs/bug-retired-index-stays-listed.md) | The test is new. |
| [An index node without leases never recovered](../bugs/bug-index-node-without-leases.md) | |
| [Searches for a detour kept a busy catalog down](../bugs/bug-searches-keep-the-catalog-down.md) | The tests are new. |
| [A client stalled calls after a partition](../bugs/bug-swallowed-connection.md) | |
| [A refused write ended in doubt](../bugs/bug-refused-write-ends-in-doubt.md) | |

The simulation also got two checks: that a source's proof of being current is not stale, and that Raft ignores no hand-over (planted as `hand-over-before-apply`).
Its closing note says that an audit "restored seven loosened checks", without naming them. Among the checks that both commits have, we found no other that is stricter there. They were probably loosened within that work.

## Left

| What | Why |
|---|---|
| Resharding, DynamoDB's protocol, backups, change feeds, expiry, conditions, batches, index nodes, errors of their own for a missing table, and the fixes of bugs in those | They are features. |
| Bulk applies, aligned commits, stubs, prefetches, sweeps, spare log segments, a hot key that skips the group commit, jitter after a split vote, memory limits with cgo | They are work on speed. |
| Links that are opened before they are needed | It is a new protocol that only hundreds of machines showed a need for, and we cannot run those. A returning leader's slow start stays a known issue. |
| Pages that end at half their time | That cut ordinary pages short. [Bug 25](../bugs/bug-25-rare-filter.md) counts work instead. |
| Its fix of the forks: timelines of the catalog, the canvass, dormant replicas, fetching from a learner, new versions for placements that a restored catalog has lost, and a give-up that waits for the newest view | It fails the scripts below. Bug 3 is mended by another rule. |
| Promoting an absent voter, and giving up dropped voters | They are bugs 32 and 34, which have fixes of their own. |
| Aimed schedules and planted bugs for five earlier fixes (`target-*`, `minutes-pile-up`, `forgotten-drop-made-again`, `mute-follower-holds-reads`) | Those fixes have scripted tests already, and version 0.1 changes the rules that four of them plant. |
| `settleAmidWrites` | Its own journal calls it too loose. |

## Its fix of the forks, by the scripts

We ran `safety` and `guards` once against `40ab17a`, on a busy machine. Of 29 scripts 16 passed, 12 failed, and one could not be staged.

| | Scripts |
|---|---|
| Forks that it mends | `restored_pair_forks_history`, `restored_catalog_gives_a_table_the_records_of_another`, `restored_catalog_forgets_a_unique_index_and_a_drop`, `restored_shard_ignores_the_member_that_the_catalog_names`, `restore_forgets_a_node_that_was_away`, the three `newcomer_*`, `old_disk_and_live_cluster_meet`, `one_old_disk_of_a_grown_cluster_splits_it`, `last_copy_of_the_catalog_deletes_an_intact_table` |
| Forks that remain | `give_up_beside_a_hung_catalog_node_loses_a_table`, `later_backup_undoes_writes_made_after_a_restore`, `restore_deletes_the_latest_backup_of_a_moved_shard`, `old_disk_makes_the_intact_majority_give_way`, `restored_pair_does_not_wait_for_a_node_that_it_lists` |
| Other bugs that remain | Those of bugs 1, 2, 4, 5 and 6 |
| **Guards that it breaks,** which `9fffcf1` passes | `given_up_pair_returns_and_serves_its_old_history` (stale reads), `table_returns_after_its_nodes_were_given_up` (three stores set aside, and no record found). `give_up_of_the_catalog_keeps_intact_nodes` could not be staged, since its give-up did not end in a minute. |
| Guards that hold | The other five |
