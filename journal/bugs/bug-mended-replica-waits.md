# A replica that has got back all that it lost waits for a dead node (open)

**Who found it.** A tester, on real processes. 0.2.0 does the same.

**How it showed.** One of three nodes died. A second crashed, with one bad byte in an old entry, and fetched that entry from the third. The shard then had no leader until the dead node was given up. Nothing was lost.

**Cause.** Damage begins a recovery, which needs both other voters' answers. Mending ends the damage, but not the recovery.

**A trial, in the model.** We let a replica with a current disk go straight back to normal once it is mended and one other has answered. `restart.pml` breaks with that step
(`-DNUMBERS=2 -DCAMPAIGNS=2 -DLED`), and holds with the same damage and without it. We did not read the trail. By reasoning, the recovery has numbered a new incarnation, which can outrank a copy that has
recovered meanwhile, and only the missing answer would bring that copy's writes.

**What is left to try.** A replica that knows its vote and its log's end could mend before it numbers an incarnation, and recover only if that fails. We read the code for that, and left it. It takes a further phase, outside
Raft and yet without a number, which every rule of package rejoin would have to allow for. It also needs proof that the damage has taken no crash vector, and would delay each recovery that mending cannot spare.

**Test.** `TestAReplicaThatIsMendedNeedsNoAnswerOfADeadNode` is the expected failure.
