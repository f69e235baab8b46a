# A feed and recent updates halved a transaction's limit

**Who found it.** The check of the promises.

**How it showed.** Deleting 17 records of 400 KB was `invalid`, if the table had a feed and they had lately been updated.

**Cause.** The size counted the old record twice: as the feed's copy, and as the undo record of a retry.

**Fix.** From data format 5 the larger of the two is left out. A command may so have twice the limit. A write that replaces most
of such a record still counts its old and its new form together.

**Test.** `TestATransactionsLimitLeavesOutWhatIsKeptForFeedsAndRetries`.

**Cost.** The largest such delete, of 31 records at one shard, took one node with `--memory 256MiB` to 302 MiB.
