# A restore could exhaust its nodes, or wait for one for good

**Who found it.** An outside test of 0.2.0.

**How it showed.** In three ways. With 700 MB of changes in one partition, a node of 256 MiB took 963. A file with 3 GiB of zeros after it killed one node after another.
Beside one node's hung mount the restore stood at 91%, and that node ignored SIGTERM.

**Cause.** A replay divided its passes by the partition's hash. A file's length was compared only after all of it had been read. A folder's read ignored its context, and the
command asked only whether the node lived.

**Fix.** Passes go by the hash of the whole key, and a long key is held as its digest. `Store.Get` is told the most that it may read, and the decoder the
size that the manifest gives. A node reads no file beyond its budget, whatever the manifest says, and leaves such a share to the command. So does it
one at which two nodes have failed. A folder's read is left behind when its context ends, or after five minutes. The command gives up on a node
that has got no further for a minute, so a replay now counts its changes' rows half as they are read and half as they are passed on.

**Cost.** A table with partitions that needs several passes loads each file in as many parts, as one without always did. A hung mount keeps up to 256 threads.

**Test.** `TestTheChangesOfOnePartitionAreDividedAmongAReplaysPasses`, `TestAFileThatHasGrownIsRefusedUnread`, `TestARestoreGoesOnWithoutANodeWhoseFolderHangs`.
