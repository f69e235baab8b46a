# A condition outgrew its limit at the rise of the format

**Who found it.** The test of the promises.

**How it showed.** An update with 350 tests for null committed at format 4. After the rise its retry was `invalid`, as was any
such write.

**Cause.** From format 5 on, each path that may meet a null gets two more operands, and those counted towards the limits on parts
and depth.

**Fix.** No limit counts them.

**Test.** `TestBothFormsOfAConditionMeetTheLimitsAlike`, which failed without it.
