# The token of a lost table passed at an earlier one of its name

**How it showed.** An independent test with the recorder found it, in 2 runs of 2. After a backup, a table was dropped, made again and written to. After the restore, the earlier table answered a query with that write's token.

**Cause.** An index ignores the positions of other tables, and could not tell a lost table from any other.

**Fix.** An era of the catalog notes the ids of tables that it passes over. Any query whose token names one of them is `invalid`.

That caused a new bug, which an independent test found. A restored log that adopted a node's later eras gave out ids which those had passed over, so a new table's tokens were refused.
It now goes on from beyond them (`TestNoTableGetsAnIDThatAnAdoptedEraHasPassedOver`).

**Tests.** `TestTheTokenOfATableThatARestoreHasLostIsRefused` and `TestNoIDIsGivenOutAgainAfterTheLogHasLostChanges`.

**Cost.** Two fields in format 3. A token does not have its table's name, so a session that wrote to a lost table fails at every table. So may one that wrote to a dropped table whose creation the catalog's log has lost.

## What that left

If the lost branch had an era of its own, as after a power cut, its ids may lie beyond those that the restore passes over. And a node may have yet to hear of the restore.
The index then sees an id that is later than all it knows, as it does for a new table of another name while its copy of the catalog is behind. To ask the catalog would fail right queries whenever that is down.

## A token names its table

A token now has a hash of its table's name. The same name with a later id is `invalid`, whatever the node has heard. The hard part was where to put it, since released clients parse and merge tokens.

| Option | |
|---|---|
| A new format of token | Both released clients refuse it, so every write through a session would fail. |
| The hash inside the era's id | Needs no room, but an index could not tell it from a token of the last release, and eras are stored. |
| One more entry, of table 0 | Old nodes ignore it, so it needs no gate. We nearly took this. But the released `import` stops if a token names any other table than its own. |
| **One more entry, of the table and shard 0** (kept) | Old clients keep it like any position, and pass it on. An old node would refuse it, so it begins with data format 4. It takes 11 bytes for a table with a small id. |

The refusal waits for a barrier. Otherwise a deposed leader of a dropped table could call the next table's good token `invalid`.

A retry across the rise of the format gets the same position, now with the name. The checker allows that one difference.
A token that was given out in format 3 has no name, and is judged as before.

**Tests.** `TestTheTokenOfALaterTableOfTheSameNameIsRefused`, planted as `token-names-no-table`.
