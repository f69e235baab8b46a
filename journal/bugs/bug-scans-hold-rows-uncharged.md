# A scan by HTTP or gRPC held its rows uncharged while it waited

**How it showed.** 900 scans at once through each node of 256 MiB, of shards with 800 KB each, while nodes were paused in turn: 374 MiB.

**Cause.** The gateway fills a page from several shards, and was charged only for the finished page. Each call could keep 1 MB while its next shard was slow.

**Fix.** It is charged for each part before it asks for the next (`Hold` in `dispatch`). The same attack then peaked at 228 MiB.

**Test.** `TestAScanIsChargedForWhatItHasWhileItWaitsForItsNextShard`.

**Cost.** Such a page is charged four times its size instead of three.
