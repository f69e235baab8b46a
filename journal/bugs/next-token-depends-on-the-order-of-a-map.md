# NextToken depends on the order of a map

- **Found by:** The test of DynamoDB's protocol.
- **Seen:** The second page was refused.
- **Cause:** The token's digest covered a map's bytes as they came.
- **Fix:** Maps and lists are hashed by what they mean.
- **Test:** `TestANextTokenGoesByWhatItsParametersMean`.
- **Cost:** A token of a statement with such a parameter does not outlive the upgrade.
