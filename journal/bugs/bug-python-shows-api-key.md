# Python put an API key into its exception

**How it showed.** With a key that ends in a newline, as when it is read from a file, every call failed at its timeout, a write with `OutcomeUnknown`.
The message quoted the key, and so took it into the application's logs.

**Cause.** `http.client` refuses such a header with a `ValueError` that quotes it, and the transport took that for a bad reply.

**Fix.** `Client` refuses a key that cannot be sent, and does not show it.

**Test.** `test_a_key_that_cannot_be_sent_is_refused_and_not_shown`.

**Cost.** None.
