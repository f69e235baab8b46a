# Beside a dead node, shards served a moment before a partner could reboot

**Who found it.** `TestMachinesRebootBesideALostZone` failed once in CI, and [was loosened](../testing/changed-tests-format-7.md) to wait for the status.

**How it showed.** One of three machines was dead. A second rebooted, and the third did so as soon as the shards served again. The catalog then waited for the dead one.

**Cause.** A rebooted node has an absence until the catalog has answered it. Its shards needed only their partner, and served about 0.1 s sooner. Two absences in a catalog with a bare majority
wait for all its members.

**Fix.** In just that case a replica holds back until the absence has ended: its group has a demoted voter, and its node is one of a bare majority of the catalog. It is only a wait, of 3 s at most.
It does not make an earlier reboot safe. It makes "the shard serves" a true sign that the next may come.

**The other way** was to end the absence sooner, once the catalog's replica has recovered beside a partner that stayed up. We did not build it. The partner would have to learn of that by a new
field, or the wait would remain whenever its log is the longer.

**Cost.** Those shards serve about 0.1 s later after such a reboot.

**Tests.** `TestAPartnerMayRebootAsSoonAsAShardServesBesideADeadNode` failed before. `TestMachinesRebootBesideALostZone` has its earlier form again.
