# Tests that had never been seen to fail

**The problem.** A test that has only ever passed may not test its fix. We took each fix out through the compiler's overlay.

| Fix | Without it |
|---|---|
| [A folder for each extracted table](../bugs/bug-recovery-steps-import-another-table.md) | `TestEachExtractedTableHasAFileThatItsNameAloneFinds` fails. It is told which table is superseded, so `TestATableIsSupersededOnlyByALaterOneOfItsName` now covers that. |
| [A short name for the temporary file](../bugs/bug-extract-of-a-long-table-name.md) | `TestAFileOfTheLongestNameCanBeReplaced` fails. |
| [`index verify` of a local index](../bugs/bug-verify-denies-a-local-index.md) | `TestVerify` fails, with the message of the bug. |
| [A drained node ends no doubt](../bugs/bug-drained-node-ends-a-doubt.md) | The test called only a helper, so by reading it would have **passed**. It now asks what the node tells its peers, and four of its six cases fail. |
| [A transaction's request is left alone](../bugs/bug-transaction-changes-while-it-is-sent.md) | The new `TestATransactionIsNotWrittenToWhenItIsLocatedAgain` fails 100 runs of 100, without the race detector. |
