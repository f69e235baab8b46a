# A give-up did nothing for a damaged node that kept an earlier replica

**How it showed.** Schedule 4004289. A damaged disk had an earlier replica of a shard, and the other two machines had rebooted. The wait is right, but giving the node up while it ran did not end it.

**Cause.** The node offered its unlisted replica to be given up, which the catalog no longer knows. The others waited for its successor. Until lately the unlisted one went on their word, but now it stays until one of them is current.

**Fix.** It offers the successor.

**Test.** `TestAGiveUpReachesAReplicaThatADamagedForerunnerKeepsFromBeingMade`.

**Cost.** None.
