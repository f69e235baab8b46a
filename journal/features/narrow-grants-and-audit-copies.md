# Narrow grants, and an audit log that outlasts a node

**The problem.** In a trial, the storefront's key exported all 14,930 accounts, and nothing recorded it. The key for the console could read password hashes. After one node had been removed, half of the key creations were gone from `audit`.

**Grants leave things out, and no new right adds them,** since every existing key must keep its scans. `admin` cannot leave them out, since an index on a constant field would list everything.
A key that may query can still page through one value, so an index on `status` is nearly a scan. The guide says so.

**`*:status`** gets the same replies as a reader, with every field of bytes cleared but those of definitions. Keys and values are always bytes, so a field that is added later is hidden without anybody thinking of it.

**Exports are noted where they are authorized,** on the gateway or, for the Go client, on each shard's node. That is a lane, so the note goes to memory, and to the disk within a second. A node that dies in that second loses it.
One entry stands for ten minutes of pages. They have files of their own, so they push out no change.

**Copies go to three other nodes, and not into the catalog.** The changes that matter most, a give-up and a revocation, are made while the catalog is down, and 100 MB would not belong in it.
A change waits at most 0.3 s for each of its two entries. Copies are not made again when their keepers go.
