# Clocks that gained a little at a time expired live records

**Who found it.** We had listed it under [what still passes](bug-clocks-that-jump-ahead.md#no-jump-passes), and the fault model had lost the exception.

**How it showed.** In the simulation all clocks gained 40 ms a second for 100 s, and the cluster deleted by a time that was 3.9 s ahead. So it did after clocks that were 30 s fast had been accepted and set right, and then jumped by 4 s.
We did not stage either on real processes.

**Causes.** A heartbeat leaves out an offset of the ceiling under 0.1 s, and the leader took that for 0. So each heartbeat raised the ceiling to the clocks. And when the clocks went back, the ceiling came down only to 5 s above them.

**Fix.** The leader takes an offset that is left out for the least that it can have been. When most clocks go back by over 5 s, the ceiling comes down to them.
We first told every lag exactly. That made an idle node's heartbeat 68 bytes, beyond what `TestIdleNodeCostsOneSmallCallASecond` allows.

**Cost.** After a change of the catalog's leader, expiry may be 0.1 s later. Clocks that go back by over 5 s and return leave it late by all of that, and not by 5 s less.

**What stays,** and is now in the fault model.

- Uptimes that jump or gain with the clocks, as when a time daemon slews both. In the other history that much time has passed, and every reading is the same. The raw counter would show a slew, but not tell it from
  a crystal that is being corrected. A ceiling by that counter would fall behind by seconds a day, on sound machines.
- Clocks that were under 5 s fast when they were accepted may be as fast again. A smaller step back looks like a late heartbeat.
- A node that has just booted may be told a ceiling that is 0.1 s high.

**Test.** `TestClocksThatGainDeleteNothingEarly` failed before, in both cases.
