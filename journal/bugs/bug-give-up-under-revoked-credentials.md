# A give-up under revoked credentials took over the cluster

**How it showed.** The holder of a revoked admin certificate or key gave two nodes up at the third, which was cut off, and made a new admin key there. When the cut healed the two obeyed.
Their 60 later writes were shelved, the new key worked everywhere, and `status` was clean. With an old disk on the third this followed a revocation that had succeeded.

**The cause.** Only the call named its credentials. The give-up itself spread by crash vectors and by an era that outranks what it lost, and nobody judged those.

**The fix.** Such an era names the account. A node whose own catalog works does not take it if it knows that to be revoked, and has its catalog begin an era too. That is a fork, so the nodes are counted, and the lone one sets its store aside.
If the cut heals before that era, a replica of a catalog that works takes no give-up of itself from a vector or from another's report. The node that took the word goes with its era, and is counted like any other.
The first version had that node set its store aside at once, and remembered a word for ever. [An attack](../testing/attack-restores.md#a-third-attack) showed that this emptied healthy nodes.

A later attack, on four nodes, found two more ways. A healthy node that the thief's canvass had bound was deaf to its own catalog, and so took the era after all: it now ends the binding when it disowns the era.
And a restart between the word and its era hid whose word it was: the node now stores that. Two tests showed them, until those rules [went with format 3](../storage/dropping-format-3.md).

**What is left.** Nodes that have no working catalog of their own still obey. A rightful give-up by credentials that were revoked later looks the same to them.

**The test.** The former test of a give-up under a revoked certificate and a unit test of who takes such an era.

**The cost.** A field in an era and one in a heartbeat, in format 3. If a majority that was only cut off is given up, and those credentials are then revoked, the majority wins.

**Later.** Such a give-up is now [refused](../cluster/rescue-certificates.md), and `TestNoCredentialsThatCanBeRevokedGiveNodesUp` has replaced that test.
