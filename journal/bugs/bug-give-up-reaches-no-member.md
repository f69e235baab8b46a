# A give-up of most of the catalog had to be repeated

**Who found it.** `TestAGiveUpForgetsNoSplitThatANodeKnowsOf`, on a busy machine.

**How it showed.** A member of the catalog was down for `--away-after`, and its replica was rebuilt elsewhere. Then all nodes went
down. It came back alone, and took the give-up of the other two members. When the rest returned, the catalog stayed down.

**Cause.** The order went only to the nodes that ran. None of those was a member any more.

**Fix.** While the catalog is down, the node that took the order goes on watching the lost nodes, for up to an hour. If its view
gains a member that answers, it makes all checks again and gives the order once more.

**Another design.** The agent could hand a stored order to each new member. But the lost nodes may have returned and taken writes
by then. So the order lapses if they are heard, or if the watching node stalls or restarts. `status` then offers it again.

**Test.** `TestAGiveUpReachesAMemberOfTheCatalogThatItsNodeDidNotKnow`. The first test has its `--away-after=4s` back.
Both repeat the command only if the node's log says that it has stalled.

**Cost.** Ten probes a second for each lost node, while the catalog is down.
