# A key for the status saw records' keys

**Who found it.** An outside test of 0.2.0.

**How it showed.** The failure to normalize an old case-insensitive index quoted two keys, in the status and in the index's state. A rescuer saw the keys
and values of failed indexes. A sample's refusal printed U+009B raw to the terminal.

**Cause.** Keys and values are hidden by clearing fields of bytes, and this one was text. A rescuer counted as an admin for the status.

**Fix.** The failure quotes no key, and says how to list them. The catalog rewrites one that 0.2.0 has stored. Putting the keys into the index's lists,
as the finder advised, would have made a serving index pass for one that awaits mending. A rescuer sees what `*:status` does.
The command escapes control characters in every error.

**Cost.** The operator takes one more command to see those records.

**Test.** `TestAUniqueIndexOfTheOldTextRuleIsNormalized` and `TestARefusalThatQuotesARecordDrivesNoTerminal`, which both failed before.
