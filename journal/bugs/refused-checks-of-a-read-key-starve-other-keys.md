# Refused checks of a read key starve other keys

- **Found by:** A test of the fixes.
- **Seen:** Beside three transactions of failing checks, 77% of another key's gets were `overloaded`. 0.1.0 did not have it.
- **Cause:** An earlier fix let a refusal grow from 1 to 12 MiB, and refusals took their memory whatever the account held.
- **Fix:** A large refusal needs room as a read does. So does an answer of over 4 MiB to writes, which is otherwise `outcome_unknown`. A call's own request never keeps its reply from a turn.
- **Test:** `TestTheLargestAnswersOfWritesLeaveRoomForOthers`.
- **Cost:** At a node that is short of memory, such calls may need a retry.
