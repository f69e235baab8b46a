# Two spellings of one email made two accounts

**How it showed.** Someone trying the product as a new user signed up `zoé@x.test` twice in a unique index that ignores case: once with U+00E9, and once with `e` and U+0301.

**Fix.** A new such index has the key NFC(fold(NFD(text))), by `x/text` (`schema/fold.go`).

| Choice | Why |
|---|---|
| Decompose before folding | `ǰ` has no composed upper case, so to compose and then fold would part it from `J` with a caron. |
| Compose at the end | Most text then keeps its length and its key. The last release's Go client picks a shard by its own folding, and so still finds such text. |
| Not NFKC, nor full case folding | They merge addresses that differ, such as `ß` and `ss`. |
| The catalog sets `normalized`, and callers do not | The right rule is the default for every client. It is left out when definitions are compared, so a program that creates its index at each start works on after the upgrade. |
| Rebuilds, resharding and restores keep the old rule | Under the new one two existing records could be duplicates, and a repair that nobody asked for would fail the index. |

**Ranges and prefixes** are of sort fields, which no rule folds. That is as well: under NFC `e` would be no prefix of `e` with an accent.

**Keys must outlast Unicode's versions.** Go and `x/text` choose their tables by the compiler: 15.0 now, 17.0 from Go 1.27. Two builds of one commit could then disagree on a key, and that was already so for case.
Unicode keeps the decompositions of assigned characters stable, so both rules now leave alone all characters that 15.0 lacks. From memory of Unicode's changes, one pair of old characters gained a simple folding later (U+FB05 and U+FB06), and it is excepted.
`TestTheKeysOfTextNeverChange` sums the keys of 196,608 characters, so a change that we have overlooked fails the tests. The old rule's sum is that of the last release. Nothing has been run with the newer tables.

**Limit.** `x/text` breaks up runs of over 30 combining marks, so two orders of such a run can have different keys.

**Cost.** ASCII is never normalized. In three runs of `BenchmarkFold` on a busy machine, an address in lower case took 19 to 41 ns by the old rule and 24 to 36 by the new. With capitals it took 364 to 388, and 376 to 454. With an accent it took 0.4 to 0.5 µs, and 2.6.

**Tests.** `TestEquivalentTextsAndNoOthersShareAKey`, `TestAnIndexKeepsItsRuleForTextUntilItIsMadeAgain`, and both spellings in the random tables that the checker judges.
