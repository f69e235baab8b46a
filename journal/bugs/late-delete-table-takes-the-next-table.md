# Late DeleteTable takes the next table

- **Found by:** The test of DynamoDB's protocol.
- **Seen:** A first try that had waited at a paused node deleted the next table of its name.
- **Cause:** The front end refused the retry by itself, and the change named its table only by name.
- **Fix:** A change names the id and version of the table that was checked. A table refuses changes signed before its predecessor's drop. A retry that is refused for protection uses up its id, which needs no clock.
- **Test:** `TestAChangeForOneTableNeverReachesTheNextOfItsName`, `TestATableIsDeletedOnlyAsItWasChecked`, `TestARetryThatIsRefusedForProtectionUsesUpItsID`.
- **Cost:** Format 5. Creating a table again waits until the second of the drop is over.
