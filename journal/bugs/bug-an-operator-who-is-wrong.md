# Two commands that an operator can give wrongly

Each says something that the nodes cannot check. Both were run on processes, to see what a mistake costs.

**`init` on blank founders while every other node is out of reach** begins a second cluster. Its founders' disks, command lines and network are those of a first start, where `init` must begin a cluster. Waiting does not help, since at a first start nobody will ever call.
With the sole founder wiped and two nodes down, we began a second cluster, wrote 30 records and brought the two back. Each cluster went on serving its own 30 records, and no store was changed by the other.
A client that knew the first cluster refuses the second (`TestAFounderThatWasWipedOnPurposeSaysHowToStartAfresh`).

**`give-up --accept-data-loss` of nodes that are only cut off.** To those that take the command, a cut and a death are the same silence, and the command exists to end that wait.
Both sides may then acknowledge writes that contradict each other, so no merge keeps them all in service. None is deleted, though. We cut n3 from n1 and n2, wrote on every side that served, and healed the cut:

| Given up | Acknowledged | Served afterwards | The rest |
|---|--:|--:|---|
| n3 | 90 | 90 | |
| n1 and n2 | 120 | 60 | Shelved on both (`TestAMajorityThatWasGivenUpKeepsItsRecords`) |
| Each side by the other | 120 | 90 | In n3's store, which was set aside |

`status` named what was kept, and `extract` read every record that was not served.
