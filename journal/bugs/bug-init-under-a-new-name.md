# `init` began a second cluster on a founder with a new name

**Who found it.** The test of the operator's guides.

**How it showed.** The only founder was reinstalled under another host name, and `init` was run again. Although three members kept calling its address, it began a second cluster, and answered `no_table` for a record that exists.

**The cause.** A blank node heeded only the calls that asked for its own name.

**The fix.** Any member's call ends the permission of `init`, and holds the founding back. The node does not join through such a caller, since its address may only have been reused. It logs how to join, and how to begin anew.
A cluster that is wholly out of reach still cannot be told from a first start.

**The test** is `TestInitBeginsNoSecondClusterUnderANewName`.

**The cost.** A new cluster cannot begin at an address that a running cluster still dials.
