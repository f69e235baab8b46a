# Three planted bugs about old disks that escaped their tests

**The problem.** In a [hunt of all planted bugs](planted-bugs.md), three passed the directed tests that they named.
We built the simulation with a switch for each bug and for each guard that might hide it, and read the traces.
No seed had drifted. In each case package `rollback` stopped the old disk before it did harm.

| Bug | What hid it | What was done |
|---|---|---|
| `twin-not-fenced` | From format 7 incarnations have ranks. Whoever has answered the copy refuses the original's frames, and shows it that it is old. | The patch takes the ranks out too. The test is unchanged. |
| `escrow-outlives-a-reboot` | Two guards: the node spends its escrow itself, and the ranks show the snapshot that it is old. The old test fails only with all three out. | `TestWitnessesLearnFromTheCatalogThatAnEscrowIsOutlived` is new. The witnesses never hear the later runs, so only the planted rule can help. |
| `unproven-disk-escrows` | The snapshot did redeem its new escrow, but a node that had heard the first disk showed it the rollback 1 ms later. The test cut that node off after 10 ms. | `TestAnUnprovenDiskMakesNoEscrowWithNodesThatMissedItsOriginal` is new. The snapshot meets only nodes that never heard the first disk. |

Each new test catches its bug with all of 40 shifts of the seed, passes with all 40 on the product, and takes under a second. The old tests stay.

**The fence is still needed,** since a cluster at format 6 has no ranks. The simulation cannot found such a cluster, so it does not catch the loss of the fence alone.
`TestScenarios` of package `rejoin` does. With only the ranks out, the simulation's test passes, so the fence holds by itself there.

**Two stagings that failed,** both for the outlived escrow:

- We cut the snapshots off with their witnesses, so that no rank could reach them. They redeemed the escrows, but did not serve: after a reboot both count as absent until they reach the catalog.
  Now they reach it, and its nodes restart first, which makes them forget the ranks of nodes that are not their partners.
- We switched all three machines off as soon as the write was confirmed, and with one shift in eight the unchanged product failed: "replicas differ at entry 8".
  The trace showed that only the two disks that were then rolled back had that entry, so no disk was left with it. No rule can save such a write. The test now lets the third have it first, as the old one does.
