# `init` began a second cluster while the first was calling another founder

**Found by** the test of the fixes. Both founders had new names, and the first a new address too. The second logged the cluster's calls, and still became a founder of another.

**Cause.** Only the node that was called knew of the call.

**Fix.** A blank node's identity says whether it is sought under another name, and whether it has listened for 2 s yet. The first ends every founder's permission, and the second delays the founding.

**Test.** `TestNoClusterBeginsWhileAnotherMayBeCallingAnyFounder`.

**Cost.** A cluster begins 2 s after its last founder has started, instead of its first.
