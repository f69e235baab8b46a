# Bug 20: a resumed `import` undid later writes

**How it showed.** An import was stopped, the shop closed one imported order and deleted another, and the resumed import brought both back (`resumed_import_undoes_later_writes`).

**Cause.** The place was saved only after each batch, and the next run put that batch again under new request ids. If the bookmark was missing, damaged or of a
file that had been touched, it began at the first line without a word.

**Fix.** The bookmark is written ahead: it has the ids of the lines about to be sent, and a resumed import sends those as retries (`bulk/rounds.go` has the rules).

| After | The same command |
|---|---|
| Ctrl-C | Goes on exactly, however much later, since the import waited for the writes in flight. |
| A kill, a power cut or an outage | Goes on exactly while the cluster has the results, which is ten minutes. Later it names the lines in doubt, leaves them out, puts the rest and exits 1. |
| A save that failed, and a kill before one succeeded | Refuses and names the lines: the import had renamed its bookmark to `.outdated` before it went on. |
| A change to the file, or damage to the bookmark | Refuses. `--restart` overrides each refusal. |

An import that is killed between removing its bookmark and exiting has finished, and has printed so. To run it again is a new import.

**Tests.** `TestAnImportPutsNoLineTwiceAndReportsEachThatItMayLack`, `TestCtrlCLeavesNoLineInDoubt`, `TestAnImportStartsOnlyFromAPlaceThatIsSure`, `TestCommands/killedImport`
and `TestAnImportThatIsResumedTooLateNamesTheLinesInDoubt`.

**Cost.** Two syncs for each batch instead of one, and two more whenever lines that were refused for overload need new ids. An import that cannot write its first bookmark,
as in a read-only directory, is refused, and so is a second import of one file at the same time. Standard input serves for both.
