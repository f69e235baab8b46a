# Bug 29: one stored zero made Python's scans raise

**How it showed.** After any client had stored `0e99999999999999999999`, every Python get, page and scan with that record raised `decimal.InvalidOperation`, and so did an
update that had been made (`python_cannot_read_a_zero_with_a_long_exponent`).

**Cause.** Zero may have any exponent and comes back as it was spelled, but a `Decimal`'s exponent is bounded.

**Fix.** The client leaves out a zero's exponent if it is long. It does not wait for the exception, since a decimal context without that trap gives NaN instead.

**Test.** `test_zero_is_read_whatever_its_exponent`.

**Cost.** None to speak of.
