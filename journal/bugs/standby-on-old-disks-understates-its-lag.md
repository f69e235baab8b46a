# A standby on old disks understated its lag

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** 53 of 120 gets lacked a write of 11 s before, and stated a lag of 2 s.

**Cause.** The lag went by the catalog's last cut alone.

**Fix.** A standby's shard that has begun an era answers neither clients nor index shards until the follower has checked its token. [The design](../features/switchover.md) has the alternatives.

**Cost.** After a power cut a standby answers `unavailable` until its follower runs. A follower that is running ends that within about 12 s.

**Test.** `TestAfterAPowerCutAStandbyServesOnceItsFollowerHasCheckedIt`, and `model/standby.pml` with `-DLOSSES`.
