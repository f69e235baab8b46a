# A second power cut could stop the catalog for good

**How it showed.** In about one simulated run of 2,000, with all nodes up. `status` advised giving up a healthy node.

**The cause.** The catalog had gone on from a canvass, and all nodes but one had taken a change that only its log had. They lost power before the era began. The last node stayed bound for ever, refused their copy, and so never answered their canvass.

**The fix.** Its binding runs out once a member of the catalog canvasses again by a later copy.

**The test.** `TestANodeThatWentOnJoinsTheNextRecoveryPoll`.

**The cost.** None. That restart takes up to ten seconds more.
