# A node panicked when a fence overtook a shard's first era

**How it showed.** Schedule 4004814 on `a7fa6843` ended in an index out of range, in `reconciliation.agrees`. No answer was wrong.

**The cause.** A leader that proposes an era asks its indexes at once whether they agree. If the fence of a split is applied first, the era only falls due, and the shard may have none at all.
The next tick ends the asking, but a unique index's answer came before that, and was compared with the last era.

**The fix.** A fenced shard takes no answer for agreement. `TestAnIndexMayAnswerAParentWhoseSealHasOvertakenItsFirstEra` holds that.
