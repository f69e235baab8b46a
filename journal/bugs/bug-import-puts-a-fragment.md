# `import` put a fragment of a malformed file over a record

**Who found it.** The test of what the documents admit.

**How it showed.** An item of a broken order was put as a record.

**Cause.** The reader guessed where the next record begins after a malformed stretch.

**Fix.** The guessing is deleted. A file is checked whole first, and standard input stops at the place. That costs one more pass
over a file.

**Test.** The tests of internal/cli/bulk/jsonlines_test.go, which demanded the guesses and now demand the stop.
