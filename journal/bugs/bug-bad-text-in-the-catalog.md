# One byte locked the operator out

**Who found it.** The test of rights and bad input.

**How it showed.** Text that is not UTF-8 reached the catalog, and no client could read that again. Control characters forged
lines of `status`.

**Cause.** The nodes' decoder does not check text, and the clients' does. The command printed stored text as it was.

**Fix.** The pass that counts a request's fields also checks all its text. The Go client reads a catalog that already has bad
text. The command quotes what it prints.

**Test.** `TestNoCallTakesTextThatIsNotUTF8` and `TestStoredTextDoesNotSteerTheTerminal`.
