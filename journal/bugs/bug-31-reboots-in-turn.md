# Bug 31: two reboots in turn beside a dead node stopped shards

**How it showed.** The second machine rebooted while the first was still catching up, and both then waited for the dead one (`reboots_in_turn_beside_dead_node_stop_for_good`).

**Cause.** The first counted as an old copy, although it had a recovery target from when the second was current.

**Fix.** A disk is no longer in doubt once a voter's log reaches its target (`mayBeOld`). Only a voter's will do: [the model](../recovery/restore-models.md) lost a write when the demoted replica's counted.

**Tests.** `TestTwoRebootsInTurnBesideADeadNodeNeedNoOperator`, and `model/changes.pml`.

**Cost.** None.
