# A full change log was trimmed by far too much, or too little

**How it showed.** While one stuck index held a log at its bound, a restart made a healthy index fall off it too, 5 times in 18. After a power cut the log grew to five times its bound.

**Cause.** A trim took an eighth of the LSNs for an eighth of the log. But [LSNs now jump](bug-versions-after-a-restore.md) at elections and at eras.

**Fix.** The trim goes by bytes.

**Test.** `TestALogThatIsOverItsBoundIsTrimmedByItsBytes`.

**Cost.** Up to fifty seeks for each such trim.
