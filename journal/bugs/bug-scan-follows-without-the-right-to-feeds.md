# A key without feeds read every change by a scan

**Who found it.** An outside test of 0.2.0.

**How it showed.** A `no-feeds` key got all 40 changes in order by a scan with `follow`, and the audit log said "scan". `top` showed a `no-scans` key the keys and
values that others used, and told a `*:status` key that there was no load.

**Cause.** Rights went by the call, and not by its options. `top` took having nothing to show for there being nothing.

**Fix.** [Each option has a guard](../features/guards.md). `follow` needs the right to the feed, and is audited as such. A ranking by key or value covers the
tables that its key may scan, and a key that could see none is refused.

**Cost.** A `no-feeds` key can export only `--as-read`, and is told so. A `no-scans` key can rank only callers.

**Test.** `TestAScanThatFollowsATableNeedsTheRightToItsChanges` and `TestTopRefusesAKeyThatCouldSeeNoneOfTheWork`, which both failed before.
