# A change that an offline table had refused took effect once it was opened

**Who found it.** A tester, with no fault.

**How it showed.** `table expire` on an offline table waited for 5 s and was `invalid`. After `table open` the expiry was on, and deleted all 100 records.

**Cause.** The refusal came from the code that has a change wait, which records no outcome. Another copy of the request was still waiting there.

**Fix.** It is decided at once, and recorded under the request id like any other refusal. All that remains a reason to wait is `unavailable`, which callers take for an unknown outcome.

**Test.** `TestAChangeThatAnOfflineTableHasRefusedNeverTakesEffect`.
