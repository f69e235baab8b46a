# The simulation kept a retired node silent, and expected the cluster to wait for it (open)

**Who found it.** The simulation, with seed 13011586: "m4 sets an intact store aside". The fault is in its staging.

**How it showed.** A node was given up, and retired 0.2 s before the others' disks were copied. It returned, and saw two more versions of the catalog. The others were then restored, and went on without it.
When it started again it had another history, and set its store aside.

**Cause.** Nobody waits for a retired node, and the promises leave its silence out. So `bootBesideSilent` starts such a node with the restored ones. But it judges by the backups' saved views, which were two versions behind
and had the node as active. Within a second of their start, and before the catalog had a leader, all five had a view with the retirement.

**What is left.** The staging should go by the catalog's replicas on those disks too. That may shift schedules, and has not been done. The seed shows it.
