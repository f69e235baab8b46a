# An old node refused a new node's cursor of a count

**Who found it.** The test of the upgrade from 0.1.0, on real processes.

**How it showed.** The cursor of a long count of an index was `invalid` at a node of 0.1.0.

**Cause.** The cursor of a census is new, and was handed out at format 4.

**Fix.** At format 4 a census that does not end within its first call is dropped, and the count adds up the index's pages. So
until the format rises such a count can miss or double a row that moves, as any count at an old node can. A census's progress does
not fit into a cursor that an old node takes.

**Test.** `checkCursorsCross` in test/upgrade.
