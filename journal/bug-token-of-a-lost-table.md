# The token of a lost table passed at an earlier one of its name (partly open)

**How it showed.** The recorder's tester found it, in 2 runs of 2. After a backup, a table was dropped, made again and written to. After the restore, the earlier table answered a query with that write's token.

**Cause.** An index ignores the positions of other tables, and could not tell a lost table from any other.

**Fix.** An era of the catalog notes the ids of tables that it passes over. Any query whose token names one of them is `invalid`.

That caused a new bug, which a tester found. A restored log that adopted a node's later eras gave out ids which those had passed over, so a new table's tokens were refused.
It now goes on from beyond them (`TestNoTableGetsAnIDThatAnAdoptedEraHasPassedOver`).

**Tests.** `TestTheTokenOfATableThatARestoreHasLostIsRefused` and `TestNoIDIsGivenOutAgainAfterTheLogHasLostChanges`.

**Cost.** Two fields in format 3. A token does not have its table's name, so a session that wrote to a lost table fails at every table. So may one that wrote to a dropped table whose creation the catalog's log has lost.

## What is left

If the lost branch had an era of its own, as after a power cut, its ids may lie beyond those that the restore passes over. And a node may have yet to hear of the restore.
The index then sees an id that is later than all it knows, as it does for a new table of another name while its copy of the catalog is behind. To ask the catalog would fail right queries whenever that is down.
A token that carried its table's name would tell the two apart. That is a new format for tokens in both clients, and was not tried.
`TestTheTokenOfATableThatWasMadeAfterALostPowerCutIsRefused` is expected to fail.
