# One flipped bit in `log.end` stopped a node whose log was whole

**Who found it.** We had listed it as [the price](bug-damaged-end-file.md) of two slots. An outside test staged it.

**How it showed.** After a power cut and one flipped bit in the older slot, a lone node asked for `--accept-data-loss`.

**Cause.** A bad slot may have been the newer one, with the end of a frame that is lost too.

**Fix.** From data format 7 each write of a slot repeats its extent a page further on. A bad slot leaves no doubt if the log reaches that spare.
We first let the spare stand in for the slot. An older test then found a false alarm: after two power cuts it can name a frame that was never confirmed. So it only dispels doubt.
A spare in the next sector would cost nothing, but disks lose 4 KiB at a time.

**The other way round.** A file with a single slot, as before data format 6, said nothing if that was bad. So damage to it and to the last frames passed in silence. It now leaves the end in doubt.
A power cut that leaves garbage in that very sector therefore counts as damage until the format has risen. `TestATornSlotIsNoDamage` had demanded the opposite of that one case.

**Cost.** A small commit writes two pages of `log.end`, in one piece, where it wrote one.

**Not fixed: `chown -R` after a crash.** It leaves each file with a new change time, its old time of writing, and sound bytes. So does a restore in place of a snapshot from the last seconds.
That node counts as a copy, and after a power cut of all machines the cluster waits for `adopt`. To go on without it would lose a write that only it and a second old disk had.
`TestAChownAfterAPowerCutMakesNoCopy` is expected to fail.

**Tests.** `TestOneBadPageOfTheEndFileCastsNoDoubtOnAWholeLog` and `TestDamageToTheLastFrameAndToTheOnlySlotIsReported`. The spare has a planted bug. The outside test passes, with its control.
