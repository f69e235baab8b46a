# Bug 28: a fast clock failed the commands, and all changes of the catalog

**How it showed.** From a machine two minutes ahead, `import`, `put`, `table create` and Python's `create` all failed (`wrong_clock_refuses_imports_and_changes`).

**Cause.** They drew their own ids, and did not draw again. Nor did a node for a change without an id, and the catalog's refusal named no time.

**Fix.** All draw again by the time in the refusal, through `idtime.Draw` or Python's `_draw`, and only if no try under the old id can take effect. `import` does so in its next round.

**Tests.** `TestCommandsWorkThoughTheirClockIsAhead`, `test_a_clock_that_is_ahead_fails_no_change`.

**Cost.** One more round trip for a caller whose clock is wrong.
