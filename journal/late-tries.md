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
| **A tombstone for each result that a retry is given** | Covers 1 for any id. It covers 2 if the client insists on a retry's answer, which ours now does for a caller's own id. A write that is not retried pays nothing. |
| **Ids that carry a time, and a record of which times have expired** | Covers 2 and 3, and lets tombstones be dropped. Our clients' ids already began with the time. |

We built the last two. The time in an id only names it: the shard refuses a retry that it has no result for if it has ever expired an id of that
time, whatever the time really was. So a wrong clock cannot cause a second write. It can cause `outcome_unknown`, to the retries
of a client that is more than ten minutes behind others. First tries are refused only once half a million later tombstones have pushed out those of their time.

**Wrong guesses.**
- One high-water mark of expired timestamps. A single id from a clock a day ahead would have made every client's retries unknown for a day.
  So the shard keeps up to 16 spans, and an id from well ahead of the leader's clock gets a tombstone instead.
- That a first byte of 0xFF marks our ids. One random binary UUID in 256 has it, so they also end in three fixed bytes.
- That refusing a reused id needs no log entry. If the refused write was a retry, its own first try may come after the other's result has expired.

**What is left.** A caller's own id cannot be dated. So its tombstones stay as long as the table (`ledgerline_request_tombstones` counts them), and if no retry
of it is answered within ten minutes, a later one is taken for a new write. The catalog remembers its last 4,096 changes by id, and has no tombstones.

## Telling writes apart

A result now holds a 64-bit fingerprint of its write. Hashing the request's bytes would have refused a retry whose JSON library orders fields differently, so it hashes the
meaning: fields in any order, numbers by value. That takes 365 ns for an order of seven fields, on the leader only (`BenchmarkFingerprint`, one run on a busy machine), and 9 bytes in the log and in each result.
It is not proof against a caller who sets out to collide with its own writes.

## How we know

Two schedules in five keep results for one or three seconds. In all of them clients hold first tries and retries up for as long as six, use one id for two writes, and draw ids by clocks that are up to an hour off.
Four planted bugs each take one rule away: `reused-id-acknowledged`, `retry-leaves-no-tombstone`, `late-retry-not-refused` and `dropped-tombstone-forgotten`.

`chaos` reuses ids too, and holds some first tries back until its end. With `--node-flags=--request-retention=30s`, one minute on four nodes found 150 violations in a build without tombstones, and none with them.
