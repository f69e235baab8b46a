# A manifest that was put back during a standby's restore revived revoked keys

**Who found it.** A tester, by reading. Our test then showed it on real nodes.

**How it showed.** A key was revoked while the standby restored a table, and the standby dropped it. An earlier `manifest.json` was put back, and the key was there again within a second.

**Cause.** During a restore the follower takes the keys of later cuts, so that no revocation waits. That took any manifest. A later follower, or `promote`, compared the manifest only with the
cut that was being restored, which is earlier than the keys'.

**Fix.** Keys never go back to an earlier cut. The follower checks that in the one function that sends them, and from format 7 the catalog notes the keys' cut for the next follower.
To note the later cut as being applied was simpler, but the restored tables could then not be noted as whole.

**Cost.** One number in the role. Beside such a manifest the follower and `promote` refuse to go on until the backup has made a later cut, as they do if the tables have had one.

**Test.** `TestAManifestThatIsPutBackDuringARestoreRevivesNoKey`, which failed without it.
