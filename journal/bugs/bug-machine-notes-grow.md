# A machine's notes grew past their bound, with false warnings

**Found by** reading the logs of tests that had failed on a starved machine, which had 4,300 notes of clusters.

**Cause.** Beyond 1,024 notes each node removed the one oldest. Nodes that started together chose the same one, so all but the first warned that the machine cannot note their cluster, and the notes grew.

**Fix.** A node removes all that are over the bound, and takes one that is already gone for removed. It costs nothing more.

**Test.** `TestNodesThatNoteTogetherKeepTheNotesBoundedWithoutAnError` had seven errors and 1,047 notes before.
