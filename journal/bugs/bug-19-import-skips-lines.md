# Bug 19: `import` exited 0 after skipping lines

**How it showed.** The file's disk filled during an import, which went on to its end. A later import of the same file, to bring deleted records back, skipped the first
4,096 lines and reported success (`finished_import_is_resumed_and_skips_lines`).

**Cause.** One failed save made the import forget its bookmark's path, so it never removed the file. A failed removal was ignored too.

**Fix.** A finished import removes its bookmark durably, or fails and says so. It also fails if its table was dropped and made again meanwhile, which lost the earlier lines in silence.

**Tests.** `TestCommands/importOnAFullDisk` and `TestAnImportStartsOnlyFromAPlaceThatIsSure`.

**Cost.** None beyond that of [bug 20](bug-20-resumed-import-undoes-writes.md).
