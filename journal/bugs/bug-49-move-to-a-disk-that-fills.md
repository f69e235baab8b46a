# Bug 49: a move to a disk that filled was never called off

**How it showed.** A dead node's replicas were being copied to a node whose disk then filled. The moves stayed open for ever, and the shards kept two copies though other nodes had room (`move_to_a_disk_that_fills_never_ends`).

**The cause.** The catalog gave a new replica up only if its node went down or rebooted.

**The fix.** It also does after five seconds of a full disk. That alone would go round in circles where the copy itself fills the disk, since calling it off makes room for the next.
So the node then gets no copy for 15 s, and for twice as long each time, up to ten minutes. A larger volume ends that at once (`catalog/fulldisks.go`).

**The test.** `TestCopiesThatFillADiskGoElsewhere`, which fails without either half.

**The cost.** A node that got its room back in another way may wait that long for new replicas. The catalog does not know a shard's size, so a disk that is too small is still tried every ten minutes.
