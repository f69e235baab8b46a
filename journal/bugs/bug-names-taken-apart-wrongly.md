# Two lists of names were taken apart wrongly

**Who found it.** The test of the clients.

**How it showed.** Python's `scan(project="name")` gave empty records, and `update --remove 'a, b'` kept `b`.

**Cause.** The first made four names of the letters. The second took the space for a part of the name.

**Fix.** Both are refused. So is a space after a comma in the other commands' lists, unless the name is quoted.

**Test.** `test_a_name_is_not_taken_for_its_letters` and `TestCommands/records`.
