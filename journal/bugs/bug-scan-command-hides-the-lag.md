# `ledgerline scan` did not show the lag

**Found by** an outside test of 0.2.0.

**How it showed.** The scan of an index printed no lag, as text or as JSON, also when the index was a minute behind. HTTP gave it.

**Cause.** The command printed the page without it.

**Fix.** It prints the lag as `query` does: for an index always, and for a table on a standby. With `--count` neither command prints one, since the Go client's counts return none.

**Test.** The scans of `sparse` in `test/cli/cli_test.go`.
