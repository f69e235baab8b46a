# The steps for getting records back imported another table's

**Who found it.** A tester who followed up others' leads.

**How it showed.** With the tables `accounts` and `accounts-archive`, the commands in the guide to recovery put 20 of 20 archived records over the live accounts.

**The cause.** `extract` wrote `NAME-ID.jsonl`, so the guide needed the pattern `accounts-*.jsonl`. That also matched other tables, the remains of damaged files, and an earlier table of the same name.

**The fix.** Each name has a folder, and the guide names one file, `accounts/records.jsonl`. Remains lie beside it. A table whose name has since gone to another, by the store's view or by its replicas, goes to `accounts/table-ID/`.
A store cannot know that its table was dropped and made again after it last ran, so the operator must still go through the records.

**The tests** are `TestEachExtractedTableHasAFileThatItsNameAloneFinds`, and those in `test/durability` that run the guide's commands.

**The cost.** Scripts that read the output of `extract` need the new paths.
