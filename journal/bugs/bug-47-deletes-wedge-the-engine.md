# Bug 47: deletes on nearly full disks stopped the engine for good

**How it showed.** Another program left a fifth of the reserve. After seven minutes of deletes the nodes refused those too, and neither a drop nor a restart freed anything (`deletes_on_full_disks_wedge_engine`).

**The cause.** On a full disk the engine flushes every two seconds, to compact deletes away. No compaction fitted, so each flush added a sublevel to level 0. At 200 Pebble stopped all writes and flushes, and with them the excision that frees a dropped table.

**The fix.** Pebble's own stop is off, since `Behind` already refuses writes while level 0 is deep. The engine makes no flush for deletes while level 0 awaits a compaction.
And once compactions have had no room for three seconds they get the ballast's, so the deletes do free something.

**The test.** `TestADropFreesItsSpaceHoweverDeepTheEngineIs`, `TestDeletesDoNotDeepenTheEngineWhileNoCompactionFits` and `TestTheBallastGoesToCompactionsThatLongLackRoom`.

**The cost.** The ballast goes below a quarter of the reserve, and not only below an eighth. Reads slow down, with no bound but the disk's size, if deletes go on for long while no compaction fits.
