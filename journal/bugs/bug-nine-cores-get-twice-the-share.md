# Nodes with nine cores got twice the share of those with eight

**Who found it.** The test of recovery, on real processes.

**How it showed.** They held 40 replicas each against 21.

**Cause.** Weights were 12 divided by a size, rounded down, and the largest size had risen from 4 to 8.

**Fix.** The unit is 840. The two products of a load and a weight, which could now overflow, are a float and a sign.

**Test.** `TestAShareInProportionWeighsTheSameAtEverySize`.
