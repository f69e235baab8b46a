# Bug 36: a give-up of five nodes timed out

**How it showed.** At every try (`give_up_of_five_nodes_times_out`).

**Cause.** Each silent node was looked for in turn, for a second.

**Fix.** They are looked for together.

**Tests.** `TestFiveSilentNodesCanBeGivenUpTogether`.

**Cost.** None.
