# A request is read while a probe sends it

- **Found by:** The race detector, in a new test of the Go client.
- **Seen:** A data race on a request's id and timeout. No wrong answer was seen.
- **Cause:** Below the newest data format, a call that is located again has all its fields checked, and did so without its stripe's lock.
- **Fix:** That check takes the lock once the call has begun.
- **Test:** `TestAReadWithoutACursorFindsATableThatWasMadeAgain`, under the race detector.
- **Cost:** None known.
