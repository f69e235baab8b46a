# Tests that changed with data format 6

Each test that was changed after it had failed, or that a fix made impossible to keep. Someone who had not written the change read it, unless the last column says otherwise.

| Test | Change and reason | Review |
|---|---|---|
| Nine scenarios of `rejoin`, and eleven planted bugs | A voter on an old disk now asks again after a change of replicas. | As strict, and all plants are caught. The scenarios copy the switch of `Machine.Advance`, so they would not see that call go missing. |
| Three tests of paging, and "pages neither skip nor repeat" in `TestRaces` | They ask for an inexact walk, since their rows cross the cursor. | As strict for that walk. The default had lost two of the cases, so exact variants were added. A walk by `after` is documented as inexact, and has no test. |
| The tests of joining an index's pages in `scan` | Deleted with that code. | Nothing that remains was guarded by them. |
| The tests of `log.end`, of `init`, and of restores in place | An expected failure became 150 plain cases, `init` needs `--replace`, and change times replaced the watermark. | As strict or stricter. A `chown` after a power cut now counts as a restore, by design. A copy of the script for restic 0.14 showed nothing, since it passed on 00d62b12 too. The original, with restic 0.18.1, lost 20 of 40 writes there and none now. |
| The tests of leader leases | Deleted with the lease. | Read by whoever finished that fix, who added a test of elections. |
| `TestALeaderWhoseClocksHaveStoppedGoesByItsFollowers` | Its change drew `if_absent` at random, for a record that exists, and so was refused before anything was tested. | As strict. |
| `TestEveryPromiseHoldsThroughAnUpgrade` | It failed one run in three, since the checker read paths as format 6 does while the cluster was at 4 or 5. Its tables now draw nothing that the formats read differently. | **Slightly looser.** A list at an outer name, and a `SET` of an outer name, were drawn across an upgrade before. Other runs still draw them. To be as strict, the checker must accept either reading until the format has risen. |
| The simulation's check that an orphaned child's parents are kept | Seed 485 failed: the child had itself been merged into a shard that had every record, so its parents were rightly deleted. The check now asks about the shards that hold the child's hashes at that time. | Its planted bug is still caught by schedules (seed 3812). Not yet read by anyone else. |
| `TestAJointGroupGoesBackToItsOldVoters` | It noted the term of the last removal, which on one seed was that of a later move. It now notes the first, and still catches its planted bug. | Not yet reviewed |
