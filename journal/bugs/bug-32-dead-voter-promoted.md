# Bug 32: a node that had just started promoted a dead voter

**How it showed.** The next reboot then waited for the dead machine (`reboot_promotes_a_dead_node`, and seed 770026154).

**Cause.** A peer is presumed alive until it is missed.

**Fix.** A promotion needs a heartbeat.

**Tests.** `TestALeaderThatHasJustStartedPromotesNoAbsentVoter`.

**Cost.** None.
