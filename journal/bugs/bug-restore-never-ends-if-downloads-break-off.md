# Bug: restore never ends if downloads break off

**Found by** the test of the libraries' contracts (`restore_never_ends_if_downloads_break_off`).

**How it showed.** Ten restores in a row ended with an unexpected EOF.

**Cause.** The S3 client repeats a request only until its headers have come.

**Fix.** A download is tried eight times. Two other mismatches went with it: a failed swap reads the file back, since its first
try may have succeeded, and a 404 counts only with S3's own error in it.

**Test.** `TestAFaultOfABucketCostsOnlyTime`.

**Cost.** None.
