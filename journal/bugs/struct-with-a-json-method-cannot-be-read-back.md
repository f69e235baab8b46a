# Struct with a JSON method cannot be read back

- **Found by:** The test of the clients.
- **Seen:** A struct with bytes and a JSON method could not be read back.
- **Cause:** encoding/json spells bytes as base64 text.
- **Fix:** A `[]byte` takes that text too, and an UnmarshalJSON method is given it.
- **Test:** `TestBytesAreReadBackWhateverMethodsTheirStructHas`.
- **Cost:** Such a method no longer sees `$bytes` for its struct's `[]byte` fields.
