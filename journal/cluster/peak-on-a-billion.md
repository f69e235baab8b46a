# The peak on a billion records

## The questions, written before the machines were started

[Last time](../speed/where-the-time-goes.md) 1.9% of the calls failed at 200,000 operations a second. One machine has neither room for these records, nor a network whose packets cost cores, nor hosts that take CPU from single nodes.

1. **What fills the few machines that are full,** once the generators keep up? Is it their shards, their packets or their hosts?
2. **Does the audit end,** now that its parts share all of it?

The cluster is the last one's, which is the smallest with room for the records: 75 servers of four cores. There are twice as many generators, 32 of three cores. The limit is 170 core-hours.

After that run we asked:

3. **Do fewer calls fail if a robbed node leads on,** and do longer intervals between commits leave the machines more room? A third of the cluster has the same load on each machine, if its top merchant has a larger share.
   So 24 servers and 11 generators run the versions in turn, three times each. The limit is 80 core-hours.
