# Late put lands in the next table

- **Found by:** The test of DynamoDB's protocol.
- **Seen:** A PutItem whose retry had been refused landed in the next table.
- **Cause:** A quiet table handed on no stamps.
- **Fix:** Every drop hands on its time, and the next table refuses earlier stamps.
- **Test:** `TestATryFromBeforeTheDropOfAQuietTableIsNotMadeInTheNext`.
- **Cost:** Format 5. A caller whose clock is slow gets 503 for as many seconds after the drop.
