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
- The simulation records each try on its own, and took a `duplicate` for stale. A retry had run out of time while its refusal was being logged.
  Nothing was in doubt, so the call's next try was not marked as a retry, and it got that refusal after the value had been freed. The answer
  was true during the call. A logged refusal now dates from the write's first retry, and any other still from its own try.
- The load never asked for a value's oldest rows without a bound, so it missed a bug in the ascending heads that a unit test found. It does now.
- Scans had a share of their own in the rule that enough must succeed, and a 25 s run failed on 0 of 1. The share now applies from
  ten scans on, and the audit must still complete one for each table.
- With the race detector and less than two cores, 300 shards never became ready, and lag passed 2 s with no fault in force.
  The races now run their nodes without it, and so do the short chaos runs on fewer than eight cores, with the same seeds,
  rates and assertions.
- With the restart gate taken out, a minute of drawn faults passed. An old disk does harm only if the one other replica that
  knows better is away, which hardly happens by chance. The fault `forgetful-majority` now arranges it.

**How sharp a run on real processes is.** We gave each of 22 planted bugs one minute of chaos on 4 nodes and 12 shards
(`go test ./internal/lab/sim -run Planted -planted-chaos 1`). It caught 10: ignored marks, ignored tokens, a lease forgotten at an
election, no fence on attempts, no latch, a query that ignores a spread, ready too early, a retry applied twice, no check on
read, and under-reported lag. With `forgetful-majority` it caught the missing restart gate too, in its third minute. It missed
the rest, among them an acknowledgement before the sync (kill -9 loses nothing), a backfill without versions, claims that expire,
and an unconfirmed read. So chaos shows that the whole program fits together, and narrow races rest on the simulation and the scripts.

**A change log of a few kilobytes is no test of progress.** To see rebuilds under faults we ran 300 shards with 2 KiB and with
8 KiB. That found a real bug, but the log then holds only seconds, and indexes fell off it about as fast as they were rebuilt, so all
four runs failed for answering too little. With 20 shards and 16 KiB, indexes are rebuilt and the runs pass.

Chaos seeds below 10,000 in the journal were drawn without the faults `cut-clients`, `cut-pair` and `ragged-heal`. To repeat
such a run, name all the other faults.
