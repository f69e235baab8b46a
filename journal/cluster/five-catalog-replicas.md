# Five replicas of the catalog, and retiring dead nodes

**The problem.** Two of the catalog's three machines rebooted beside a dead, empty node. That looks like a restore, so the catalog waited for
every node, and an operator had to give the dead one up. With five replicas, the three that stayed up answer for the two.

**Five by default,** from seven nodes on, so that two replicas can be rebuilt. It goes back to three below five nodes, or if a zone would have most.
Nodes that are away count, or an outage would shrink the catalog. An operator's number ends the default.

We first thought of simply storing 5. But that number refuses drains, keeps dead nodes from retiring, and makes a pool of index nodes need five
machines. So a flag marks it as a default, which none of those heed.

One earlier reproduction, of a last copy that missed a move, needs a table apart from the catalog among seven nodes, and could no longer be staged.
A copy that first sets three replicas passes, with its control. Nobody else has checked that copy yet.

**Retiring.** A node that has been away for an hour, and holds nothing, is drained for good. The argument is that of
[a given-up node](../bugs/bug-given-up-empty-node-is-awaited.md), which `dark.pml -DRETIRED` checks: snapshots from before the retirement await
it, and it takes no replica after that. It is not given up, so a revocation still names it, and a shard that was set back still asks it as a former holder.
A zone that is out is spared, also for `--away-after` once its first machine is back. The hour begins again with each leader of the catalog.

**In the simulation** this default was at first never played: every schedule chose the catalog's replicas, and none had seven machines. Now three in four leave the
choice to the catalog. Most of those lower the threshold to five or six nodes, so that the catalog grows under faults and shrinks again, and one seed in ten has up to nine machines.
Of the first 200 seeds, 41 ended with five replicas by default, and none failed. The directed tests keep three, since their stories need a machine without the catalog.
