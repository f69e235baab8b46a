# A scan of an index over a list lacked a record that changed another field

**Who found it.** The test of the fixes to queries.

**How it showed.** With the partition `status, tags`, most whole scans lacked a record whose status was changing, and some had one
twice.

**Cause.** Shards did not look back for an index with `each`, and told its rows apart by their whole value.

**Fix.** A row of such an index is a record and an element. It is followed when any other partition field changes. A `SELECT` of
several values would not look back, but DynamoDB's protocol cannot name such an index (`TestASelectCannotReadAnIndexOverAList`).

**Test.** `TestScansOfAnIndexOverAList`.
