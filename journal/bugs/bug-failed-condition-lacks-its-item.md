# A failed condition lacked its item at a split or a failover

**Who found it.** The test of the clients and protocols.

**How it showed.** About 3 in 1,000 calls with `ALL_OLD` on a busy item of 3 KB got no item during reshardings, though each was
sent once.

**Cause.** A first try's refusal keeps only the version of a large item. The node's own second try got that refusal, and the write
that had replaced the item had left no undo record.

**Fix.** Applying such a refusal marks the record's row, so that its next write leaves an undo record, as after an update that
returned it. A write that is worked out before the refusal is applied foresees the mark. The row is written again at most once for
each version and epoch. To keep the whole item once for each version was rejected: small updates of a large item would then each
cost all of it.

**Test.** `TestARefusalThatIsSentAgainHasTheRecordThatCausedIt`, which failed without the mark, and without its foresight.
