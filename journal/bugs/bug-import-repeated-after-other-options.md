# A finished import ran again after one with other options

**Who found it.** The test of the operator's tools.

**How it showed.** `import`, `import --if-absent` and the first command again undid a later write.

**Cause.** Each table had one note of a finished import, and the second run replaced it.

**Fix.** The note keeps the options of earlier imports of the same bytes, and such a command is refused. A file that changed and
changed back is still put again, since the table would otherwise keep the version in between.

**Test.** A case of `TestAnImportStartsOnlyFromAPlaceThatIsSure`, which failed without the fix.
