# A backup missed its original, and took its place

**How it showed.** [The look for the original](bug-backup-beside-its-original.md) failed in three ways. If the originals were silent for the first second, two copies went on, and 30 of 30 later writes were denied.
Originals also stood by for copies that advertised their addresses, and for copies from before they had moved.

**The cause.** The copy looked only once. It never asked the address that it advertised, and asked only its `--peers` where the node was.

**The fix.** A node that has moved looks again before it uses each new link, until the catalog lists its new address. At its start it also asks its own address, and the catalog's nodes.

**The tests.** `TestABackupDoesNotGoOnOnceItReachesItsOriginal` and `TestABackupFindsAnOriginalThatHasMovedOrHasItsAddress`.

**The cost.** If a node's former address is silent, its first links take a second longer. An original that is still silent when the copy reaches its peers cannot object: that is how a destroyed one looks.
