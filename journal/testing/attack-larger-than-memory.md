# An attack with data larger than memory

Three real nodes of `--memory 128MiB` held 1.2 GB each, in 130,000 records of 8 KB. Their files were thrown out of the page cache ten times a second, since no cgroup was used.
Eight clients read and rewrote random records, and compared each answer with their last write. Meanwhile two indexes were built, a node was killed, a disk was emptied, the power was cut, and the replicas and an index were verified.

Nothing broke, in one run: about 38,000 reads were all right, every fault healed unaided within 20 s, and no node's own memory passed 121 MiB.
The disk was a fast one, and the kernel's cache was not capped. [Reads that hang](../bugs/bug-hung-reads.md) were attacked apart from this, and did break.
