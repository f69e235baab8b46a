# Bug: restore through a give up serves a part of the table

**Found by** a tester of the tools for data (`restore_through_a_give_up_serves_a_part_of_the_table`).

**How it showed.** A restore that ran on through a give-up served a part of its table.

**Cause.** Nothing noticed that acknowledged loads had been lost.

**Fix.** Before a table serves, its shards' counts must add up to the backup's. Otherwise it loses its indexes, and the next run
loads it again.

**Test.** `TestDoubts/lost_loads`.

**Cost.** A restore that goes on at its indexes reads the files again, to count.
