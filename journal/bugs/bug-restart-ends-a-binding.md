# A restart ended a node's binding to the canvass

**How it showed.** Seed 881000151 at `f752518`: after a restore, a node set its intact store aside. The same history, aimed at, still failed 19 times in 80 at `c145e72`.
With three nodes it left two against two, and the cluster stopped for an operator.

**Cause.** A node that has answered the last round of a canvass heeds nobody else until it has the era. That was kept in memory. If the node restarted just then,
a machine of the lost history could give it a later view first, and it then stood on the wrong side of a fork.

**Fix.** A node stores its binding before it answers. The next run keeps to it for 3 s, or until it has the era. Meanwhile it answers no new canvass, since it may be deaf to a node that knows better.

**Tests.** `TestARestartEndsNoBinding`, with and without a loss of power, and the planted `binding-not-inherited`.

**Cost.** Two fields in format 3, and one sync in each canvass. A second power cut within about half a second of a canvass costs 3 s more.
A node that hears only the lost history for longer than that still takes its view, and the count of the two sides then decides.
