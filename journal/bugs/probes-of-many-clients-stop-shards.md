# The probes of many clients stopped the shards beside a starved node

**Who found it.** An outside test, at e3f7414d.

**How it showed.** With one node frozen and one short of CPU, 4 clients had all their calls answered. 256 clients with the same load had under 10%.

**The cause.** Each client sought each shard's leader by itself, every 5 to 25 ms, also at a node that had asked to be avoided. It learned no leader from `overloaded`, and so went on probing. Writes were refused for a further reason: the one healthy lane steered its delay to 2 ms, which a follower that answers in bursts never let it meet. And the starved node no longer counted as sick once its only peer was busy, so it took leaderships back.

**The fix.** Probes have a budget, and spare a node that is to be avoided (`router/budget.go`). A node that has long been silent is passed over. A refusal names the leader. Beside a peer that is down or sick, a lane bears 32 ms. A sick node there keeps comparing itself with how its peer was before. [The decision](../cluster/work-does-not-grow-with-the-wait.md) has the runs.

**The cost.** A client that has spent its budget may find a new leader later, by as long as the call has waited and at most 0.8 s. Under overload beside a failed node, lookups wait for tens of milliseconds before writes are refused.

**Tests.** `TestTheTriesForACallAreBoundedHoweverManyClientsThereAre`, `TestLoneCallsThatWaitForLongSendFewProbes`, `TestAnOverloadedNodeSaysWhoLeads`, `TestBesideAMissingPeerAShortQueueRefusesNothing` and `TestAStarvedNodeStaysSickBesideAPeerThatIsBusyWithTheShardsOfADeadOne`.
