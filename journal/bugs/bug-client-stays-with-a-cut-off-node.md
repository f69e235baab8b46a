# A client's `Status` stayed with a node that was cut off

**How it showed.** `TestADropWaitsForAShardThatIsCutOff` failed on a busy machine. A client that was given one node of the majority was told for three minutes that the catalog was down, and that the majority could be given up.

**Cause.** A node that takes over 100 ms to answer a probe is overtaken by another, and the client stays with that for as long as it answers. One that is cut off from its peers always does.

**Fix.** After a status without the catalog, the client begins again with the addresses that it was given.

**Test.** `TestAClientDoesNotStayWithANodeThatIsCutOffFromTheCatalog`.

**Cost.** None. A single `status` is still one node's view, and may be that of the smaller side.
