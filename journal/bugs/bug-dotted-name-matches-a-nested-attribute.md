# A DynamoDB index took a name with a dot for a path

**Who found it.** A reading of what the documents admit.

**How it showed.** An index on the attribute `a.b` also held items that had only a map `a` with a `b`, and refused those that had
both, or a `b` of another type.

**Cause.** Indexes name their fields by paths, and DynamoDB's names were passed on as such.

**Fix.** An index's definition can have `plain_names`, which DynamoDB's protocol sets from data format 5 on, if a name has a dot.
Existing indexes keep their meaning, since their entries were made by it.

**Test.** `TestRepliesFromAGlobalIndex`, "a name with a dot is no path".
