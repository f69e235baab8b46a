# Sign-ups waited for a stalled shard whose change log lacked their values

**Found by** an audit of changed tests. `TestSignUpsGoOnThoughAPendingValueReportTakesSeveralParts` had failed at its own seed, and had then lost its late clients.

**How it showed.** A unique index came back on old disks, while a shard of its table waited for a dark machine. The index refused every new value, and denied no login, in two cases:

- That shard had [trimmed its change log](bug-updates-before-a-power-cut-stop-sign-ups.md) beyond the index's old checkpoint, which takes 2 s if it is busy.
- It was a child that [had copied a change which its parent then lost](bug-child-keeps-a-value-that-its-parent-lost.md).

**Cause.** Its running replicas listed their values only from their change logs. We had written that "nobody has those changes", and that waiting was right. But they have the records.

| Option | |
|---|---|
| Trim later | It moves the limit, and every busy shard pays. |
| Remember each index's last trimmed change | It helps only if the trimmed changes were all another index's. |
| **Read the records, and list those with a version after the checkpoint** | Chosen. For such a child, all records are listed. |

**Fix.** From data format 7 the index asks for that scan, 512 records at a time (`index/unique/recordscan.go`). A replica can restart between two parts and go back,
so its change log takes over from the least LSN of any part. `model/pendingvalues_scan.pml` breaks if that is the first part's.

**Cost.** Each running replica of the stalled shard reads all its records once, on its lane, with a round trip for each part. A million records take 2,000 to 4,000 parts.

**What is left.** With over a million such values at one index shard, it waits as before. If a shard that serves has trimmed beyond the checkpoint too, the index is rebuilt,
and a rebuild needs every shard's scan. Under a steady load that is the likelier case.

**Tests.** Two failed without the scan: `TestSignUpsGoOnBesideAStalledShardAndTakeNoneOfItsValues`, which had excused the sign-up that is a minute old,
and `TestNoLoginIsDeniedWhoseRecordOnlyAStalledChildHasKept`, which now asks for an unknown email too. The test above has its late clients again, and asserts that there are several parts.
Its own seed has shifted since, and meets no trim. Without the scan it fails at one of 24 values of `-shift`, and with it all three pass at 48.
