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
