# A directory that ran after it was copied stayed the node's own

**Who found it.** The model of birthmarks.

**How it showed.** A directory is copied, its node runs on, and the copy later takes its place and catches up. Without `disown`,
the original still passed for the node's own on the same machine. Most of a cluster on such originals would have served old records.

**Cause.** The machine's note named the birthmark that was copied, which the original had replaced since.

**Fix.** An empty file names the directory's line, which copies share, and numbers its tenure. A copy that has caught up notes the
next number on the machine, which ends the earlier ones.

**A failed try.** At first each tenure had a random name, and the copy noted the one that it had been made from. The model broke on that.

**A copy from before the upgrade** drew a line of its own, as the test of the core found. A directory without a tenure now has the first
of the line that its store's id names. `TestAnOriginalThatWasCopiedBeforeItHadATenureIsLeftToo` failed before.

**What is left.** An original that was itself adopted after the copy was made has another line, which that copy does not end. An adopted copy ends no tenure. Otherwise a rehearsal on backups would turn the live directories into copies.

**Test.** `TestAnOriginalThatRanOnIsACopyOnceItsCopyHasTakenItsPlace` was an expected failure. `birthmarks.pml` breaks under
`-DNO_TENURE`, and the planted bug is `tenure-never-ends`.

**Cost.** One file, and a listing of the log's directory at each renewal of the birthmark.
