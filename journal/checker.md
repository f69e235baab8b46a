# Checking a history from outside

**The problem.** Linearizability covers keys and unique values. P3 to P6 are about pages that may trail, over thousands of
records, and a page touches too many keys to be split up for Porcupine. Under faults, a few percent of writes get no answer.

**What we did.** Versions already put each record's writes in order. So the checker first works out, for each version, the
earliest and the latest time at which it can have begun, from every call that wrote or read it. A page is then held to two
questions about each record: *may* it have matched at some instant, and *must* it have matched throughout. One model of the
whole store under Porcupine was not tried.

**Keeping Porcupine fast.** These were there from the start, so there are no numbers without them.
- Calls that name a version are given their turn, since only one order is possible.
- A write of unknown outcome can double the search. Most are retried until they have an answer. One whose stamp is read
  becomes an ordinary write. The rest are brought in only if the history cannot be explained without them, which two of
  25,730 keys needed in one run, and four in another.

**A wrong guess.** A history of 200,000 calls took 60 s to check, which is exactly Porcupine's time limit, so it looked like
one search running out. No search took even 0.3 s. Half of the time went to pages with bounds, each of which looked at
every row that its value had ever had.

**Where the tests themselves were wrong.**
- The load never asked for a value's oldest rows without a bound, so it missed a bug in the ascending heads that a unit test found. It does now.
- Scans had a share of their own in the rule that enough must succeed, and a 25 s run failed on 0 of 1. The share now applies from
  ten scans on, and the audit must still complete one for each table.
- With the race detector and less than two cores, 300 shards never became ready, and lag passed 2 s with no fault in force.
  The races now run their nodes without it, and so do the short chaos runs on fewer than eight cores, with the same seeds,
  rates and assertions.
- With the restart gate taken out, a minute of drawn faults passed. An old disk does harm only if the one other replica that
  knows better is away, which hardly happens by chance. The fault `forgetful-majority` now arranges it.
