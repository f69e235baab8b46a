# Commands ignored a signal while their pipe was stalled

**Who found it.** The test of the operator's tools.

**How it showed.** `export` and `watch` needed a second SIGTERM if their reader had stopped, and `export` and `import` if a named
pipe had no other end.

**Cause.** Nothing watched the context beside the blocked call.

**Fix.** `unlessBlocked` gives such work two seconds to end, and then leaves it. `watch --exec` still lets its command finish its
page.

**Test.** `TestASignalEndsACommandWhosePipeIsStalled` in test/cli, which failed without the fix.
