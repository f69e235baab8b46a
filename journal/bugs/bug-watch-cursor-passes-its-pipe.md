# `watch` saved a cursor beyond what was still in its pipe

**Found by** the test as a new user. After Ctrl-C and a second run, a slow consumer had 40 of 300 records.

**Cause.** A page counted as delivered once it was in the pipe.

**Fix.** The page's last newline is held back until the pipe is empty. A reader that takes it has run out of whole
lines, whatever its buffer. The cursor is saved when it reads again, or has stayed for a second. Waiting only for an
empty pipe would have lost a buffered reader's lines, and refusing pipes would have broken scripts. A reader that dies
after more than a second over a page's last line still loses that line, and one that only hands lines on can lose more.
No pipe can tell either, so `--exec` waits for a command's success.

**Test.** The first was of a new package, and so was not run on the old code.

**Cost.** With `--cursor-file` and a pipe, the reader's pace bounds the command's, and `--exit` ends up to a second
later. Outside Linux that pairing is refused.

## The last line before a quiet time

The wait of a second still lost a line whenever the feed fell quiet and the reader died over that line later. The cursor cannot
just stay behind the line, since it would expire on a quiet feed. So the line is now saved beside the cursor before that passes
it, removed when the reader comes back for more, and otherwise printed first by the next run.
`TestLinesThatMayNotHaveBeenDealtWithAreDeliveredAgain` shows it. The cost is one repeated change after an interruption, and two
more syncs for each quiet time. [Two cases are left](left-in-queries-and-feeds.md).

## Longer pipelines

One kept line did not cover `watch | jq | load`: Ctrl-C lost whatever lay between the later stages. Now the last MiB of the output
is kept, by appending each page before its cursor is saved. The kept lines also go to a next run that writes to a file or to
`--exec`. Such a run had ignored them, and left them for a later one to deliver out of order.

To refuse `--cursor-file` on a pipe would close the rest. But every program that captures the command's output reads from a pipe,
and a service's output is a socket, so that would stop programs that lose nothing.

`TestNoLineThatAReaderHasYetToDealWithIsLost` replaces the first test, and fails on the code before. The cost is a sync for each
page, and up to a MiB of repeated changes after each interruption.

## Three faults of the kept lines

The test of the operator's tools found these.

| Fault | Fix | Test |
|---|---|---|
| Runs that took under a MiB each repeated the same lines for good. | Kept lines are dropped as they are repeated, but for the last, so such runs advance at about half their pace. A longer pipeline that dies twice with one line so loses it. A cursor that lagged by a MiB would have stalled likewise. | `TestRunsThatAreTooShortForTheKeptLinesGetThroughThemAll`, which failed without it |
| They were repeated behind a cursor that somebody else had moved, or in another form. | `FILE.last-of` names their cursors and their form, at two more syncs a page. | `TestKeptLinesCountOnlyWithTheirCursorAndForm`, which is of a new type, and was not run on the old code |
| An interrupted run kept its last newline back, and the next went on in that line. | The line is ended, and lines are written in pieces that a pipe takes whole. One of over 4 KiB can still be cut in a full pipe, and comes again. | `TestAnInterruptedRunEndsItsLine`, which failed without it |

A run that is killed still leaves its line unended. A mark beside the cursor could have the next run end it, and was not tried.
`TestARunBeginsALineOfItsOwnAfterOneThatWasKilled` is expected to fail.
