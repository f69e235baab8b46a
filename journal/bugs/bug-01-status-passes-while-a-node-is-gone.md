# Bug 1: `status --check` passed while a node was gone

**How it showed.** For up to a second after a node had stopped, the check passed, and the guide's procedures then wiped a second node (`status_check_passes_while_a_node_is_gone`). `TestTheClusterOutlivesAllItsDisks` failed now and then for that reason.

**Cause.** The catalog answered from the last heartbeats that it had.

**Fix.** Each request begins a roll call, and only a heartbeat that names it counts. One that merely arrives later would not do, since it may have been on its way. A node that has not answered in a second is shown as down. A node with replicas that have yet to rejoin is a problem too, since its leaders take a moment to notice.

**Tests.** `catalog/status_test.go`. `TestTheClusterOutlivesAllItsDisks` is unchanged.

**Cost.** A status takes about 100 ms longer, or a second just after a death, and one heartbeat of each node. Heartbeats have two more fields.
