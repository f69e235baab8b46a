# `--accept-data-loss` accepted later losses too, and systemd restarted a node that had given up

Both were found by reading the systemd unit beside the code that ends a node.

**The flag is for one start.** But a node that finds damage replaces its process, with the same arguments. A lone node that had been started with the flag, however long ago, then went on without
acknowledged writes, and said so only in its log. Now a process that has replaced itself ignores the flag, and stops as any other would. `TestTheOperatorsWordDoesNotOutlastARestartForDamage` shows it.
The cost is a second start with the flag, if the first finds more damage.

**A node stops after five repairs in a row.** The unit has `Restart=always`, so it came back after 2 s with the count at zero, and was rebuilt onto the bad disk for ever.
It now exits with 3, which the unit leaves be. `TestTheUnitLetsANodeStopWhoseDiskIsBeyondRepair` shows it.
