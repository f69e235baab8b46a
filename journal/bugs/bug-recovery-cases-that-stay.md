# Cases of recovery that we looked at again, and did not fix

All were found by reading the documents and the journal. No fix was built for any of them; these are the arguments.
[A later list](left-in-recovery.md) has the attempts that followed.

| Case | Why it stays | Expected failure |
|---|---|---|
| Nodes that are given up behind a cut go on serving | They receive the same as if the others had died, and must then serve. A lease from the catalog would stop every shard whenever the catalog is down. | `TestAPairThatWasGivenUpBehindACutStopsServing` |
| `give-up` misses a node that runs between two probes, or after the last | [The gap is narrower](bug-give-up-during-a-stall.md). A node that runs unheard is the first case again. To hold back every restarted majority would close the gap between probes, at a second for each restart, but not the one after the last. | `TestAGiveUpNoticesANodeThatRunsOnlyBetweenTwoProbes` |
| `init` begins a second cluster | Blank founders that nobody calls see exactly a first start. | `TestInitBeginsNoSecondClusterWhileTheFirstIsOutOfReach` |
| Damage to a log's last second passes for a torn write | A second sync for each commit would turn the loss into a refusal, and bring nothing back. It takes such damage on every disk that has the write, and a power cut. This is a matter of cost. | [Fixed since](bug-last-second-of-a-log.md) |
| A machine's memory is set back | Every byte that the process has is as after a pause. We did not try a hypervisor's generation id. | None, since it needs a hypervisor |
| A node of 07279f2b takes a give-up under revoked credentials | The fault is in that program, which no later release can change. | None, for the same reason |
| A damaged birthmark and a power cut need `adopt` | A second birthmark, or the watermark, could vouch for the directory. But a restore in place of a backup from 0.1.0 would leave either as it is, so an old copy with a damaged birthmark would go on. We chose the wait. | [Fixed since](bug-one-damaged-birthmark.md) |
| A reboot while a copy catches up needs `adopt` | [Two histories look the same](../recovery/copied-directories.md#a-copy-beside-a-snapshot), and waiting saves a write in one. | None; `TestACopyBesideARebootWaitsToBeAdopted` demands the wait |
