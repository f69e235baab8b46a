# `index verify` denied that a local index exists

**Found by** the attack on the features. The command said that the node knew of no such index.

**Cause.** It asked for a build, and a local index has none.

**Fix.** It says that the index is local, and names `replicas verify`.

**Test.** `TestVerify`.

**Cost.** None.
