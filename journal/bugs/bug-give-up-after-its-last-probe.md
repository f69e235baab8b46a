# A give-up took nodes that had started after its last probe

**Who found it.** A reading of `give-up`.

**How it showed.** It was staged by sending the order alone. A node took it although the two that it named were running, and so
did the catalog. The gap was longer than an instant: the order also went to the lost nodes, so one whose machine was off held the
catalog's part back for a second.

**Cause.** Only the node that was asked watched, by probes. Those that carried the order out checked nothing. The catalog's leader
could also end a node's absence while its give-up was on its way through the log.

**Fix.** Each node refuses the order if it has had a heartbeat from a lost node within ten seconds, and the catalog is then not
asked. Its leader refuses likewise, and confirms no node whose give-up it has proposed. So a node that runs between two probes is
noticed too, and so is a give-up without any watch that a node of format 3 sends. It costs a lock and a map entry for each
heartbeat. A give-up that is broken off may have reached the catalog's replicas, and the command says so. Two gaps are left: nodes
that run while every partner is stalled too, and the moment between a node's check and its replica's turn.

**The second gap is closed.** A node now holds the lost nodes' frames from before its check until its replica has had its turn. The check counts any frame, and not only heartbeats, which go to partners alone.
It reads the times that package `rollback` keeps anyway, so the map of its own is gone. `TestANodeIsNotHeededBetweenTheCheckOfAGiveUpAndItsTurn` shows both, with the lanes held by hand. We did not try to hit that moment on real processes.

**The first stays.** A node that runs for under 0.75 s, between two probes of a watcher that is stalled, and whose frames reach nobody, leaves no trace anywhere else. To the others it is a node behind a cut.
A shorter limit on the watcher's stalls would only move the threshold, and refuse more give-ups on busy machines.

**Test.** `TestTheOrderOfAGiveUpIsRefusedIfItsNodesHaveRunSinceTheLastProbe` and
`TestANodeThatReturnsAsItIsGivenUpIsNotConfirmedAndGivenUpToo` both failed before. `absence.pml` has always assumed this rule, and
breaks without it (`-DNO_WATCH`).
