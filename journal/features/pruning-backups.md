# Pruning backups

**The problem.** A backup that follows a cluster grew without end, and a restore read every change since its first day. The advice was to begin a new place each week.

Only the chosen designs were built. The others were ruled out on paper.

| How to get a later base | Why not, or why |
|---|---|
| Take a new snapshot now and then, and delete whole older copies | It loads the cluster, and cannot prune a backup whose cluster is gone. |
| Expire files by the bucket's lifecycle rules | The oldest files are the records, which every moment needs. |
| **Fold the old changes into the records** | It is the restore's own replay, written to files. It costs a rewrite of each changed table, so `--retain` does it four times in its period. |

A file of changes may lie on both sides of the new first moment. It is kept, and the copy's `base_us` has the replay ignore its earlier part.
Without that, an old change in it could overwrite a later one that was folded from another file.

## Two writers

The manifest used to be overwritten blindly. A running backup would then have named files again that a prune had deleted, and two overlapping runs could undo each other's cuts.

| Option | Why not, or why |
|---|---|
| A lock file with a lease | It rests on clocks, and a paused holder still writes. A crash would hold up the next run. |
| **Replace the manifest only if it is the one that was read** | A folder does that under `flock`, and a bucket by `If-Match`. The loser reads the new manifest, which is just how it goes on after a crash. |

That also tells which files are garbage, with no grace period: a prune lists the files *before* it swaps the manifest. Whoever stored a listed file that the new manifest lacks can no longer save a manifest that names it.
Files were named after their content. A prune could then have deleted a file that a backup had just stored again, so names are now random.

## Checks

`TestPrune` stops a prune at each of its steps, prunes between a backup's file and its manifest, and prunes under a restore. Chaos prunes after every third cut.
By hand, a backup with `--every 200ms --retain 4s` ran through an import and a split from 4 to 7 shards, and its restore had the same 250,000 records.

SeaweedFS 4.18 honours both conditions: of eight rival swaps, one won each time. It takes a second for each loser, so the test has three.
Once it vanished in the middle of a test, just after we had given it `Pdeathsig`. That signal comes when the *thread* that started the child ends, so the test now keeps that thread. We did not prove that this was the cause.
