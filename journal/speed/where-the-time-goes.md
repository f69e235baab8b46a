# Where the time goes

## The questions, written before the machines were started

One machine has no room for more than 40 million records, and its nodes share a disk and a kernel. So it cannot answer these:

1. **Where does the time go on a billion records,** with memory for a third of them: in the load, in the builds, and at 200,000 operations a second? Which machines are last, and why?
2. **Does the worst hour hold there?**

A billion records take 1.1 TB, and a machine has 24 GB of disk. With room for `by_status`, compactions and a lost node's replicas, that needs 75 servers, of which five hold only the catalog.
They get four cores each, and the load comes from 16 more. `bench/timeline.py` records each machine's counters. The limit is 220 core-hours.
