# An empty set had two sizes during the upgrade

**Who found it.** The test of the upgrade from 0.1.0, on real processes.

**How it showed.** With one of three nodes upgraded, `size(tags) = 0` found 19 of 60 equal records, and let 19 of 60 guarded
deletes through.

**Cause.** A fix had changed what an expression means, with no gate on the format.

**Fix.** Every evaluator is given the cluster's format. The size of an empty set, adding to one, and the new refusals of ambiguous
updates all wait for format 5.

**Test.** `TestAnEmptySetIsAMereMapBeforeFormat5`, and `checkMeanings` in test/upgrade beside a real old node.
