# A backup missed its original, and took its place

**How it showed.** [The look for the original](bug-backup-beside-its-original.md) failed in three ways. If the originals were silent for the first second, two copies went on, and 30 of 30 later writes were denied.
Originals also stood by for copies that advertised their addresses, and for copies from before they had moved.
An image of a machine that was waiting to join did not look at all, and 14 of 30 writes were denied.

**The cause.** The copy looked only once. It never asked the address that it advertised, and asked only its `--peers` where the node was.

**The fix.** A node looks again before it uses each new link, and asks that peer where it is, until the catalog has first answered. It also asks its own address, and at its start the catalog's nodes. One that has just been admitted looks too.

**The tests.** `TestABackupDoesNotGoOnOnceItReachesItsOriginal`, `TestABackupFindsAnOriginalThatHasMovedOrHasItsAddress` and `TestACopyOfABlankDirectoryDoesNotJoinBesideItsOriginal`.

**The cost.** Each of a node's first links costs two more calls, and a second if its former address is silent. An original that is still silent when the copy reaches its peers cannot object: that is how a destroyed one looks.
