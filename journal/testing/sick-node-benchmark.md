# Making a node ill without disturbing the calm

`bench slow` judges waits as multiples of the calm p99. Whatever slows the calm seconds therefore flatters the result. And it has to treat
an old version just as it treats a new one.

| Option | Why not, or why |
|---|---|
| The proxy of `chaos` | Every message would cross another process twice, also when calm. It carries streams, so it can only imitate loss. Not measured. |
| netem | The kernel that we develop on lacks it. |
| A failpoint in the log's sync | It needs another build of the nodes, and old versions have none there. |
| A cgroup's limits on CPU and disk | They need privileges, and a limit on operations is not a time for each sync. |
| **Routing rules and a TUN device** | Only the ill node's packets take the detour, and only while it is ill. Real TCP meets real loss. |
| **A seccomp listener** | It holds `fsync` and `fdatasync` of any binary, with no privilege. |

On loopback nothing tells one node's outgoing connections from another's, or from a client's. So the listener also holds `connect`, and binds
the socket to an address that is the node's own. A connection that is opened during a cut is thus cut from its first packet.

What remains in the calm: the syncs of one node, the disk's victim, each wait for a goroutine of the generator to let them pass.

The first run gave the symptoms that real machines had shown, on 5 nodes at 2,000 operations a second on a busy machine. With 40 ms of delay a
login's p99 was 83 to 96 ms, against 86 there. A cut held it at 154 to 157 ms after the first second, and a slow disk hurt only writes.

The floor is answered by a process of its own for like reasons. A node's HTTP port would put the node's scheduler and collector into it, and an echo
inside the node would be an open service in production, which old versions lack.
