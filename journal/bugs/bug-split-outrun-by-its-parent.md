# A split never ended if its child was slower than the writes

**Found by** the reading of what the documents admit. In a scenario, children that followed 64 commits a second never
caught up with a parent that took 100.

**Cause.** Pulls grew to a bound, and nothing slowed the parent.

**Fix.** Once a child has lost ground for 15 s, its parent takes half as many commits as the child follows, but at least an
eighth of its own rate (`base/brake.go`). With that alone the test still failed: a child that had caught up went back to
small pulls, and the two were never caught up together. So pulls keep their greatest size while the brake lasts.

**Test.** `TestAParentSlowsItsWritesForAChildThatCannotKeepUp`. It was not run on real machines.

**Cost.** Writes beyond that rate are `overloaded`. A child that is slower than an eighth still never catches up.
