# Our own drop ignored deletion protection

**Who found it.** The test of DynamoDB's protocol.

**How it showed.** `DELETE /v1/tables/T` dropped a protected table.

**Cause.** Only `DeleteTable` looked at the setting.

**Fix.** The catalog refuses the drop, and names the command that ends the protection. An unfinished restore may still drop its
own table.

**Test.** `TestAProtectedTableIsNotDropped`, which failed without it.
