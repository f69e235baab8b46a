# An access key id and a disk gave the secret

**Who found it.** The test of what the documents admit.

**How it showed.** The id was the secret under a mask that the stored hash gives.

**Cause.** A node must know the secret to check a SigV4 signature, and had nothing but its directory.

**Fix.** A secret is a MAC of a seed in the catalog, under a key in node.key. The first version had no seed, and the test of
rights found three faults in it. A revoked node.key gave every later secret. One renewed node made keys that the others denied: a
secret is now derived only if all peers that answer have the same key. A new CA ended all keys: the derivation key is now a file
that the operator carries over. Without that step a node answers `unavailable`, and names the file. Keys of 0.1.0 keep their ids,
since programs hold them.

**Test.** `TestADerivedSecretTakesBothTheCatalogAndANodesKey`, `TestNoSecretIsDerivedWhileANodeHasAnOlderCertificate` and
`TestTheDerivationKeyCanBeCarriedToANewCA`.
