# A node that asked around could miss the one right node for a minute

**How it showed.** We ran the simulation's aimed tests with their seeds shifted, as any change to the draws shifts them. `TestANodeGetsTheNewestViewFromOneThatItHasNeverHeardOf` failed on about one shift in fifteen.

**Cause.** While the catalog is down, a node asks one other for its view after each failed heartbeat, and drew that one at random. With six nodes, twenty draws miss a given one 3% of the time.

**Fix.** It asks them in turn, starting from a place that depends on its own id.

**Test.** `TestANodeThatAsksAroundPassesNobodyOver`. **Cost.** None.

**A change to the old test's staging.** A replica of the catalog now gives its state to its own node (bug 3). On about one shift in sixty the node that the test keeps behind thus heard the news too soon, and the test could not be staged.
That node is now kept from the catalog's log as well as from its news. What the test demands is unchanged.
