# Tries that come late, and ids that are used twice

**The problem.** A write's result was kept for ten minutes, and nothing bounded how late a try could come. With the retention cut to
ten seconds, we froze a node with 40 first tries in its sockets, retried each elsewhere, overwrote the records, and woke it after 20 s.
All 20 whose connections were still open were applied again, and undid acknowledged writes.

There are three ways to be late, and at first we saw only one.

1. A first try is held up, and its retry is answered.
2. A retry is held up, and the first try's answer arrives after all. The Go client does this whenever it hedges. The shard never sees a retry in time.
3. The caller itself retries after the result has expired.

| Option | Why not, or what it covers |
|---|---|
| Deadlines in absolute time | Writes may not lean on clocks for safety, and an HTTP request has no deadline until it is read. |
| A fence in each try: a shard position that the caller knew | Covers all three, but a plain HTTP request has none, and a node would stamp it only on waking. It also costs a round trip for each shard that a client has not used lately. |
| Keep every result for ever | Some 50 bytes for every write, also those to records that are long gone. |
| Tombstones pressed into a filter of fixed size | It fills, and then refuses every new id. No bounded summary tells arbitrary old ids from new ones. |
| A tombstone for each result that a retry is given | Covers 1 for any id. It covers 2 if the client insists on a retry's answer, which ours then did for a caller's own id. A write that is not retried pays nothing. |
| **Ids that carry a time, and a record of which times have expired** | Covers 2 and 3, and lets tombstones be dropped. Our clients' ids already began with the time. |

We first built the last two (0233195). That left a caller's own id unsafe after ten minutes, kept its tombstone for good, and took a digest to carry ids across a drop.

## Only ids with a time

Now every id is a UUID of version 7, and one rule replaces the tombstones: a shard refuses any try, first or not, that has no result and whose time it has ever expired.
The change (d2c82d3) took out 1,062 lines and put in 703, tests and documents included. The price is that a caller whose clock is ten minutes slow is refused, where before only its retries were.

**Ids from the future** are the hard part. One that expires before its time has come gets the ids of right clocks refused later.

| Option | |
|---|---|
| Keep such a result until its time has come | Unbounded, for a clock that says 2099. With a bound they are tombstones again, and must be handed on at a drop. |
| Refuse what is ahead of the leader's clock | One node whose clock is slow then refuses every write. The simulation sets clocks back by up to a day. |
| Refuse what is ahead of the latest of the nodes' clocks | One fast node lets in the ids that its own gateway draws. |
| **Refuse what is ahead of the median of the nodes' clocks** | The heartbeats carry it. A node uses its own clock while that is within 5 s. |

If most nodes' clocks are over 15 s slow, callers' own ids are refused, and the error names both times. Our clients draw theirs again by the time in the error, so they are not affected.

**Wrong guesses.**
- One high-water mark of expired times. A cluster whose clocks were once years ahead would refuse writes for years. So the shard keeps up to 16 spans.
- That an id may be a minute ahead. A table's name is not free until the old table's last id has passed, and one schedule in 1,500 then had a change to the catalog unanswered after 45 s. It is 15 s.
- That this is always less than the retention. With a retention of a second, an id that was 5 s ahead expired first and had others refused. Expiry now waits for it.
- That a retry which lacks the table's key needs no log entry. Its first try may fit the table after the next drop.

**What was left** of clocks that had been ahead is [mended since](../bugs/bug-39-clocks-set-right.md).

## Telling writes apart

A result now holds a 64-bit fingerprint of its write. Hashing the request's bytes would have refused a retry whose JSON library orders fields differently, so it hashes the
meaning: fields in any order, numbers by value. That takes 365 ns for an order of seven fields, on the leader only (`BenchmarkFingerprint`, one run on a busy machine), and 9 bytes in the log and in each result.
It is not proof against a caller who sets out to collide with its own writes.

## How we know

Two schedules in five keep results for one or three seconds. In all of them clients hold first tries and retries up for as long as six, use one id for two writes, and draw ids by clocks that are up to an hour off.
Planted bugs each take one rule away: `reused-id-acknowledged`, `late-first-try-not-refused`, `late-retry-not-refused`, `own-clock-judges-ids`, and for drops `first-try-outlives-its-table`,
`retry-outlives-its-table` and `name-free-too-soon`. The last took 509 schedules to catch, and the others under 60. A schedule also fails if an id is refused without such a reason.

`chaos` reuses ids too, and holds some first tries back until its end. With `--node-flags=--request-retention=30s`, one minute on four nodes found 150 violations in a build without any of this, and 90 s now find none.

Seed 931971 at e428e36 refused an id that was a millisecond old. With results kept for a second, a leader holds back an expiry that would cover the present, but it judged that by what it had applied.
While its log stalled it logged a minute again and again, and those then expired several epochs at once. It now has one minute in flight at most.
