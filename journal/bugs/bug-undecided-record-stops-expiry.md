# One undecided record stopped its shard's expiry

**Found by** a tester who followed others' leads. 20 of 20 unrelated records were there 30 s after their time.

**Cause.** Its delete waited for the latch without end, and the next batch of timers waited for that delete.

**Fix.** The delete gives up once the transaction is stuck, and only that record's timer is set again.

**Test.** `TestRecordsExpireBesideOneThatIsUndecided`.

**Cost.** Other records may be about two seconds late, once.
