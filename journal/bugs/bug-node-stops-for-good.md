# A node stayed down after its disk was well again

**How it showed.** A node exited if another program took its ballast's room too, or after five restarts for damage. Storage that fails a few reads does that to all its nodes. Without a supervisor they stayed down.

**Cause.** Both were treated as final.

**Fix.** The process replaces itself in both cases (`cli/restart.go`). Without room it tries every 2 s. From the sixth repair it first pauses, for 2 s and doubling up to ten minutes, so a node whose disk is dying is still replaced in the end, as one that is down.
It still acknowledges nothing that it cannot keep, and deletes nothing.

**Tests.** `TestANodeGoesOnUnaidedOnceItsDiskHasRoomAgain`, `TestANodeThatIsDamagedAgainAndAgainPausesButNeverStops`.

**Cost.** A supervisor no longer sees such a node exit. `status` shows it as down, and its log says why.

"Deletes do not reach a full follower", which was admitted with these, was mended by [bug 50](bug-50-full-node-never-recovers.md).
