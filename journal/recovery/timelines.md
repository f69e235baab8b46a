# An index and its table, restored to different moments

**The problem.** When every machine is restored from a backup of its own, each shard goes on from the latest of its three copies. An index shard can then have
changes that its source has lost. The source gives the same LSNs to new changes, and the index skips them. Someone attacking from outside found it.
This was settled by argument and tests, not by measurement.

| Option | Verdict |
|---|---|
| Rebuild if the checkpoint is beyond the source's last LSN | Our first fix. It misses once new writes have overtaken the lost ones. |
| Name the term of each checkpoint, as Raft does | Terms are set back too, so the lost changes and the new ones can share one. |
| Let LSNs jump by the wall clock in each term | It would keep old tokens and versions apart as well, but writes may not lean on clocks. |
| Rebuild every index after all machines have rebooted | A power cut looks the same, and would cost every index. |
| **A random id for each leader's changes** (chosen) | PostgreSQL calls a branch of history after a restore a timeline. We cannot tell a restore from an election, so every leader begins one. |

**What it costs.** The id rides on a leader's first commits, so an election logs nothing more, and a leader that writes nothing leaves no timeline. A fetch has nine bytes more.
A push names a timeline only when it crosses into one. They are under a key of their own, which is written once in a term. They replace the list of LSNs that a new era had skipped.

**How many are kept.** At first the last 256. A crash-looping machine makes as many in a quarter of an hour, and 270 elections then rebuilt a sound index whose shard had been away.
Now a timeline is also kept while the change log reaches back to it, up to 16,384, which are under 300 KB. To keep only those that index shards are in would need no bound,
but a source does not know how far each has got, since followers and pushes feed them too.

**What we had overlooked.** A checkpoint is not all that an index shard has of a source.
- A backfill's chunk may be ahead of the checkpoint. So fetches name where such chunks were read.
- Claims and the resolved watermark may be from a term that the source has lost, though no change was. The source's claims would be refused until it had held as many elections.
- We took an index that is *older* than its table for harmless. During a build it is not, since the scan never repeats a chunk that was acknowledged. Hence the receipts.

**What remains.** All of this follows the loss of every copy of a write.
- Until its first fetch is answered, an ordinary index shard goes by what it has. It trusts no row and reports no lag, but it may lack a row that a token names.
  A unique one [now waits](forgetful-indexes.md). [Eras](../bugs/bug-05-tokens-after-a-restore.md) have since mended the rest: in `TestALostChangeDoesNotPassForALaterWritesToken` such an index answers `not_current`.
- A token of a lost write is `invalid` until its LSN is used again, and then stands for the new write. The same goes for a version in `if_version`. Both are [now mended](../bugs/bug-05-tokens-after-a-restore.md).
- A catalog that is restored to another moment than its shards has [a rule of its own](restore-rule.md).

**Tests.** Some of the simulation's schedules end with such a restore, under load, and hold fetches back for up to 8 s. The history has been judged by then, so what is asked
is that emails stay unique, and that every index comes to have just its table's entries. With that drawn in every schedule, 1,300 schedules had 793 restores and no failure.
