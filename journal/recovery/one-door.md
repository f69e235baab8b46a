# One verdict on a restarted disk

**The problem.** Whether a disk could be trusted was decided in four functions, in the node, the host and its escrow code. A later one overwrote
what an earlier one had set, so the rule for a ticket on a copied disk could be learned only by following all four. The results reached the replicas as six fields.

**Now** package `trust` gathers the evidence, and one table of eight rows gives the kind of disk, a reason, and whether the run resumes its incarnation. The node logs the reason.

| Option | Outcome |
|---|---|
| One call that returns everything | Two findings must be stored before the log is written, and storing a lost end changes the evidence. So those two are questions of their own, in the same package and the same table test. |
| A verdict that is only one of four words | It would have changed rules. A copy whose process dies resumes its incarnation, and a copy with a ticket does not, though it keeps its confirmed keys. So the verdict has flags beside the word. |
| Moving the fingerprint's own judging in too | It reads files and knows file systems. It stays, and its result is evidence. |

Absences and rollbacks show only while a node runs, and keep their packages.

**The replica's other jobs.** The catalog's inquiry, checksums, incoming snapshots, pending values, discards, crashing replicas, the shelf and the parents that
wait for heirs have types of their own. That took `replica` from 143 methods to 116. Elections, requests and applying are most of the rest.

Seven planted bugs had to be moved with the code, and no model changed. Eighteen schedules gave the same counts before and after.
`restored-witness-remembers` is not caught by its test, and was not before the move either. We have not traced which other rule now stops it.

300 new schedules passed afterwards, as did 28 of 29 earlier reproductions of old disks and copies. The last [needs format 3](../storage/dropping-format-3.md).
