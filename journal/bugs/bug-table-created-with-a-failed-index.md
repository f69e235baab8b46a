# A table was reported as created beside its failed index

The test of a new user's steps found it.

**How it showed.** A second owner of an email was accepted afterwards.

**The cause.** A failed build passed for a ready one.

**The fix.** The creation builds it again, and is `index_not_ready` if that fails.

**The test** is `TestATableIsNotReportedAsCreatedWhileItsIndexHasFailed`.

**The cost.** None.
