# The billion again, with its audit

## The questions, written before the machines were started

[The last run](peak-on-a-billion.md) held, but with longer batches than the product has, and no audit ended. One machine has no room for these records.

1. **Does the peak hold for ten minutes with today's code,** while the top merchant's machine dies, and **does the audit end and pass?**
2. **How long does a node with 13 GB take to restart,** after SIGTERM and after SIGKILL, under load?
3. **Does the top merchant's copyset outlive one dead and one starved node?** A new index leader used to collapse there, and no run has shown the cure.
4. **At what rate do calls fail, and is service back within 3 s of that rate's end?**
5. **How soon does the cluster serve again after all its machines lose power,** and is every write still there?

The cluster is the last one's: 75 servers of eight cores and 32 generators of three, and one machine more that joins the results. The limit is 480 core-hours.
