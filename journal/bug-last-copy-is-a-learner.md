# A last copy that takes itself for a learner (open)

**How it showed.** In random restores, about once in 1,500 seeds. Every voter of a shard is given up or deleted, and the only copy left is that of a replica which has not applied its promotion, or has applied its removal.
It never campaigns, so the shard has no leader. Nothing is deleted, and `extract` reads the records.

**Why it is open.** Such a replica could take itself for the only voter, as a demoted one does. But two learners may know different groups, and each would then lead. No model covers that, and a stall is the lesser harm.

**Test.** `TestALastCopyThatHasMissedItsPromotionServes` is expected to fail.
