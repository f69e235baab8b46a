# Struct with an unset JSON number cannot be put

- **Found by:** A test as a new user.
- **Seen:** An empty `json.Number` was refused, and a malformed one was stored as any value.
- **Cause:** Its text was copied unchecked.
- **Fix:** It is written as encoding/json writes it.
- **Test:** `TestANumberIsWrittenAsEncodingJSONWritesIt`.
- **Cost:** With the tag `,string` it is now stored as text.
