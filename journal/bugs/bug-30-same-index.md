# Bug 30: the same index was refused as another

**How it showed.** Repeating an index's `PUT` with its `where` in another order, or with `1.0` for `1`, was `invalid`, with the advice to drop the index (`same_index_is_refused_as_another`).

**Cause.** The catalog compared definitions byte by byte.

**Fix.** `schema.SameIndex` compares what they mean. The order of `include` does not count either.

**Test.** `TestAnIndexIsTheSameHoweverItIsSpelled`.

**Cost.** None.
