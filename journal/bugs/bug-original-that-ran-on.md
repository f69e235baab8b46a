# A directory that ran after it was copied stayed the node's own

**Who found it.** The model of birthmarks.

**How it showed.** A directory is copied, its node runs on, and the copy later takes its place and catches up. Without `disown`,
the original still passed for the node's own on the same machine. Most of a cluster on such originals would have served old records.

**Cause.** The machine's note named the birthmark that was copied, which the original had replaced since.

**Fix.** An empty file with a random name marks the directory's tenure. The copy has it too, and notes it once it has caught up.

**What is left.** An adopted copy ends no tenure. Otherwise a rehearsal on backups would turn the live directories into copies.

**Test.** `TestAnOriginalThatRanOnIsACopyOnceItsCopyHasTakenItsPlace` was an expected failure. `birthmarks.pml` breaks under
`-DNO_TENURE`, and the planted bug is `tenure-never-ends`.

**Cost.** One file, and a listing of the log's directory at each renewal of the birthmark.
