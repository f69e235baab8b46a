# An index's spreads vanished from its status during a hand-over

**Found by** the test of recovery's check that a declared spread outlasts the upgrade. At c3fd6cb3 it failed in 4 runs of 21, just after the last restart.

**Cause.** The catalog takes the spreads from the reports of the index's leaders. While a shard went back to the restarted node, it had no such report, and showed none.

**Fix.** The status of a ready index waits for a missing report, until a second after the latest change of leaders that came before the call.
A shard that stays without a leader still shows no spreads, and `lag_ms` is null then.

**Test.** `TestAnIndexShowsItsSpreadsDuringAChangeOfLeaders`. The first check then passed 30 runs of 30.

**Cost.** Such a call takes up to a second longer.
