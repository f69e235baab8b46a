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
the former test "lines that may not have been dealt with are delivered again" shows it. The cost is one repeated change after an interruption, and two
more syncs for each quiet time. [Two cases are left](left-in-queries-and-feeds.md).

## Longer pipelines

One kept line did not cover `watch | jq | load`: Ctrl-C lost whatever lay between the later stages. Now the last MiB of the output
is kept, by appending each page before its cursor is saved. The kept lines also go to a next run that writes to a file or to
`--exec`. Such a run had ignored them, and left them for a later one to deliver out of order.

To refuse `--cursor-file` on a pipe would close the rest. But every program that captures the command's output reads from a pipe,
and a service's output is a socket, so that would stop programs that lose nothing.

the former test "no line that a reader has yet to deal with is lost" replaces the first test, and fails on the code before. The cost is a sync for each
page, and up to a MiB of repeated changes after each interruption.

## Three faults of the kept lines

The test of the operator's tools found these.

| Fault | Fix | Test |
|---|---|---|
| Runs that took under a MiB each repeated the same lines for good. | Kept lines are dropped as they are repeated, but for the last, so such runs advance at about half their pace. A longer pipeline that dies twice with one line so loses it. A cursor that lagged by a MiB would have stalled likewise. | the former test "runs that are too short for the kept lines get through them all", which failed without it |
| They were repeated behind a cursor that somebody else had moved, or in another form. | `FILE.last-of` names their cursors and their form, at two more syncs a page. | the former test "kept lines count only with their cursor and form", which is of a new type, and was not run on the old code |
| An interrupted run kept its last newline back, and the next went on in that line. | The line is ended, and lines are written in pieces that a pipe takes whole. One of over 4 KiB can still be cut in a full pipe, and comes again. | the former test "an interrupted run ends its line", which failed without it |

## Killed runs, and readers that die twice

| Fault | Fix | Test |
|---|---|---|
| A killed run left its line unended, and the next went on in it. | The whole last line is held back, which shows as much as its newline did. Lines are written only into an empty pipe, which is enlarged for a long one. For a line that no pipe holds, `FILE.unended` has the next run into the same pipe begin with a newline. | the former test "a pipe never has a line in part" and the former test "a line that no pipe holds is ended by the next run", which replace an expected failure |
| A longer pipeline that died twice lost the repeated lines. | A run that catches up drops none of them. One that is behind drops only those in the first half of its output. | the former test "runs that catch up keep the lines that they repeat" |

So every interrupted run of a quiet feed now repeats the last MiB, and not only the first. Runs that are too short for the kept
lines take twice as many to get through them.

## What has no fix

`watch | slow` and `watch | cat | slow` read alike, and whether a reader dies once `watch` has ended cannot be seen at all. If
a line is repeated in the one history, it is repeated in the other. So short runs either print each line twice, which is half
the pace, or lose what a dying pipeline held. And runs that never catch up must drop lines in the end, or stall for good.

A trial dropped the kept lines if the reader outlived the signal by 0.3 s. Runs of three seconds then got through 20,000
changes in six runs, where they need eleven. But a supervisor that stopped `watch` first, and then the rest of its pipeline, lost
50 changes, where it had lost none. The trial was dropped.

## In the end, pipes are refused

The guesses kept losing lines. A loader that read to the end and then failed got 0 of 50 changes, and one that gathered 36 MB got
104 of 300. No writer can tell those readers from ones that succeed, so `--cursor-file` now refuses a pipe or a socket, and the kept
lines, the polling and their three expected failures are gone. A `FILE.last` of the release before stops `watch` until its lines are dealt with.

`--exec` had a hole of its own: `sh -c 'a | b'` reports only `b`, and a loader got 10 of 50 changes. It now runs with `pipefail`,
and with `errexit` for `a; b`. The cost is that a `grep` without a match stops the run, loudly.
