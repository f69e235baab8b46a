# A shard with a damaged replica waited for an operator (open)

**Who found it.** Seeds 2900213 and 2900301 of the simulation, at e3f7414d. Its operator refused to act, since the shard "can tell that it need not" wait.

**What the replicas held.** We read their last answers in both traces. Neither state seems to have a safe way out, so the simulation's verdict looks too strict. No model has checked that.

| Seed | Replicas | The history that they cannot rule out |
|---|---|---|
| 2900213 | One has lost entries 38 to 43. The second has rebooted, and ends at 31. The third is current, and ends at 38. The move plays no part. | The second had acknowledged 39 to 43, and is an old copy. The simulation had marked the damage as mendable, but no log has those entries. |
| 2900301 | Of five, two are current, one is damaged and empty, one has rebooted, and the demoted one is recovering too. Both current logs have its promotion. | The promotion has committed, and the three doubtful ones have gone on as a majority. |

**Test.** The two seeds were the expected failure. Any change of a frame's size makes other schedules of them, and both now pass without a fix.
So `TestAShardWithADamagedReplicaRejoinsUnaided` stages damage beside a reboot directly, with a restart as its control.
