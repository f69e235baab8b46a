# A node did not stop on SIGTERM

**How it showed.** In one run of `TestEveryPromiseHoldsThroughCopiesThatNobodyAdopts`, all four nodes were told to stop at once under load. One, which had started two seconds before,
logged "handed over, and stopping" and ran on until the test timed out five minutes later. It went on writing its log's end, so its host had not been stopped.
That leaves `Server.Stop`, whose wait for gRPC's handlers has no bound, and the transport's `HangUp`. Its goroutines were not dumped.

**Tried.** The same test passed the next time. A loop of 45 rounds, each of which stopped one node and then all four under the same load, did not repeat it.
If it recurs, send the node SIGQUIT. Killing such a node is an ordinary crash.

**The likely cause, found by a tester an hour later.** A gateway's query asked for the view while it held its stripe's lock. If the node's view had just advanced, adopting it took that
lock again, and the node hung for good, also at SIGTERM. HTTP queries beside any change of the catalog showed it within 11 s. The query now reads the view that it has
(`TestAnInquiryDoesNotAdoptItsNodesLaterView`). That bug was in the run above, but without a dump we cannot be sure that it struck there.

`TestEveryPromiseHoldsUnderEveryKindOfFault` also failed once at dcd695ce, before the fix: a node stopped answering, the catalog stayed down, and the test took minutes to end. It has gateways and constant changes of the catalog, but again we have no dump.

**A hang now leaves a dump, and ends.** A stop that takes 55 s already did. But a node that hung with no signal stayed so for good, and its supervisor saw a live process. A goroutine now looks
each second whether all lanes have had their ticks. After ten looks it logs all stacks. After thirty at which the disk had nothing to do, the process replaces itself, as it does for damage.
It counts looks and not time, so a pause is no hang. A lane that waits for a hung disk is left alone: a start would only wait too, and storage that hangs for all nodes must not restart them all.
Our first form still asked whether the last tick was a second old, so a tester's repeated pauses of 1.2 s made a working node dump, and once restart. It now asks whether a lane has ticked since the last look.
The deadlock above held the loops, so this would have shown it. One in a handler off the loops, or during a start, still shows only at a stop.

`TestANodeThatHangsSaysWhereAndStartsAgain` failed before. The two old hangs remain unexplained, for want of their dumps.
