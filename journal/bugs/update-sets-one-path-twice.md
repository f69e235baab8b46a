# An update sets one path twice

- **Found by:** A tester. Only the name of its case was kept, so the test was written from that.
- **Seen:** `set` and `add` of `a.b` left both `{"a.b": 1}` and `{"a": {"b": 2}}`.
- **Cause:** Overlaps were found by places, and in a record that has neither form the name and the path lead to two.
- **Fix:** A new field with dots may have no twin in the result.
- **Undone:** The fix also refused to remove a name and set it, where the record lacks it. That leaves only one form, and 0.1.0
  takes it. Schedules 9401990 and 9402104 objected, and the rule is deleted. The test's row for it now demands 0.1.0's result.
  Schedule 9414374 then showed that the guide also allows `set` to give both forms. What is left refuses only an action at or
  under a name that is also set. The checker did not know that rule, and now allows it.
- **Test:** `TestNoActionSetsAPathThatIsAlsoSetByName`.
- **Cost:** Such updates used to pass, and still do at an old leader during an upgrade.
- **Its first form** compared each action with each name, so that a large update was too much work (`TestManyFieldsBesideManyDottedActionsAreLittleWork`).
