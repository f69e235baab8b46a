# One backup made a second catalog, by a give-up that had been undone

**How it showed.** An independent test found it on real processes, in 10 runs of 10. Two of the catalog's replicas were given up while a dark node kept the third from going on, and the third was backed up. The give-up was undone by a restore.
When that backup came back alone, it led a catalog of its own beside the working one. `status` showed running nodes as down, and intact nodes forked or were given up. No acknowledged write was lost in those runs.

**Cause.** The live history had begun no era, so nothing showed the word to be lost. A replica in doubt needs no canvass once a leader has confirmed its view, and here the working catalog did that.

**Fix.** That confirmation shows that the catalog works without this replica. So if the replica has given up most of the catalog, and the confirmed view does not know of that, it empties itself and is rebuilt. This rule has no model.

**Test.** `TestAnAbandonedGiveUpMakesNoSecondCatalog`, with a planted bug.

**Cost.** A give-up that reached only a cut-off replica, and that it had not gone on by, is dropped when the cut heals.

**What is left.** An independent test had the given-up majority return just as the third went on. In 2 of about 90 runs the third emptied itself and the two withdrew as well, so the catalog began anew from the nodes' copies.
That loses the outcomes of recent changes, and no record. It did not recur in 24 more runs. [A later entry](bug-given-up-pair-leads-again.md) stages that moment.
