# The first scan of a table that was made again is invalid

- **Found by:** The test of the clients.
- **Seen:** A scan or a watch without a cursor blamed its cursor.
- **Cause:** It noted the table's id from an old copy of the catalog.
- **Fix:** A read that has no cursor and has returned nothing begins anew.
- **Test:** `TestAReadWithoutACursorFindsATableThatWasMadeAgain`.
- **Cost:** None known.
