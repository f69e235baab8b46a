# A snapshot's files from the last seconds became the cluster

**Found by** the test of what the documents admit. A volume's snapshot was taken, 20 more writes were confirmed, and the power failed within 5 s. After `cp -a` had put the snapshot's files over the nodes' own, those 20 were gone.

**Cause.** The birthmark is renewed every 5 s, or when the node sees it being read. It cannot see a snapshot, and the restore kept the inode.

**Fix.** No restore takes a write back without rewriting the log's last segment. That segment now has a *watermark*: a block reserved at 4 GiB, far beyond its end. Truncating or replacing the file frees it, and a `chown` does not.
The birthmark is also renewed with each new segment. Where the file system cannot reserve the block, or cannot show it, the birthmark is renewed at every sync.

| Option | Verdict |
|---|---|
| A renewal at every sync, everywhere | Three syncs for each commit. It is the fallback. |
| The block in the birthmark itself | `rsync` would skip that file as unchanged, and still set the log back. |
| The segment's change time | A `chown -R` at each mount would make every power cut need an operator. |

A log that was cut short has lost its watermark too. It counts as damaged, as before, and not as a copy.

**What is left.** A program that writes over the bytes without truncating, such as `dd conv=notrunc`, makes a block-exact snapshot. By reading, so does such a restore of a log that also has other damage.

**Tests.** `TestFilesThatWereReadUnseenAreNoticedWhenPutBack` and a test of the watermark alone.
Three nodes also ran on ext4, XFS and btrfs. On each, three shutdowns of the file system with a `chown -R` raised no false alarm, and `cp -a`, `rsync` and `rsync --inplace` were each noticed. ZFS and NFS were not tried.

**Cost.** Four more syncs for each segment, before its first frame is confirmed. Two more for each commit on ZFS, NFS and the like. A tool that defragments the segment between a crash and the next start may make the directory count as a copy.
