# Long index keys outran what a scan could look back on

**Who found it.** The test of the clients.

**How it showed.** Keys of 3.5 KB changed their value 900 times a second, between distant nodes. Seven scans of ten were
`unavailable`.

**Cause.** A leader remembered 1 MiB of departed keys, which was less than the lag.

**Fix.** Those of the last three seconds may take 4 MiB. Several times that rate can still outrun it, and the scan is then refused
as before.

**Test.** `TestASecondOfLongKeysIsRememberedWithinBounds`, which failed without it.
