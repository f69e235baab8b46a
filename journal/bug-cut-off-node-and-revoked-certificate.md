# A node that is cut off accepts a revoked certificate (partly open)

**How it showed.** The documents admitted it. The harm was greater than they said: a change that a thief kept sending to such a node was made the moment that the node came back, and could create an admin key. So could one under a revoked key.

**Cause.** Only the node that took a call judged its credentials, and it asked for news every five seconds.

**What is fixed.** The catalog's leader judges the key or certificate of each change again when it decides it. A node that has reached nobody asks again after 250 ms.

**What cannot be.** Take two histories. In one, the other nodes have died. In the other they are cut off, and have revoked the certificate. The node receives the same in both, however long it waits.
In the first an operator's certificate must reach `status` and `give-up`, which is the only way on. So in the second the thief's does. Its reach there is what a node can do without a majority.

**What is left besides.** From the moment that the network heals until its next exchange, the node passes the thief's reads and writes of records on. That is about a second, or up to five if it was cut off together with others.

**Tests.** `TestTheCatalogMakesNoChangeForRevokedCredentials` and `TestAChangeNamesItsCertificateToTheCatalog`. `TestANodeThatHasReachedNobodyRefusesARevokedCertificate` is expected to fail.

**Cost.** A field in the request for a change.
