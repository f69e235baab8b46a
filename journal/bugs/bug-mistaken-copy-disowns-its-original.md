# Copies that were started by mistake turned their originals into copies

**Found by** the test of the fixes. [The machine's note of a move](bug-directory-left-by-a-move.md) had caused it. Two of five nodes ran on copies for a moment, and back on their own directories 12 of 24 shards waited for `adopt`.

**Cause.** The note was made as soon as the copy had a confirmed view, while its shards could still need the original.

**Fix.** It is made only once the copy counts as the node's own.

**Test.** `TestAnOriginalIsACopyOnceItsCopyHasTakenItsPlace`.

**Cost.** Until then only `disown` marks the original.
