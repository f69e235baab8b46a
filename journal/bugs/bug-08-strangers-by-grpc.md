# Bug 8: gRPC held memory that nobody counted

**How it showed.** With no credentials, a dozen connections killed a node (`stranger_takes_all_memory_by_grpc`). Any key could do the same.

**Cause.** Calls were charged in the interceptor. But gRPC answers an unknown method or a wrong content type by itself, quotes the caller's headers in that, and queues up to 10,000 answers for a caller that does not read.
Compression lets one byte stand for a header of 4 KB.

**Fix.** A meter between the connection and gRPC (`grpcapi/meter.go`) follows each stream from its first frame in until its last frame is with the kernel. What the call's reservation does not cover is charged before gRPC gets the frame:
decoded headers, unasked data, small frames, and control frames. A stranger spends its allowance. An account draws on a pool of its own, and without room its connection is not read.
We did not cut such a connection off at once, since an honest burst runs ahead of its handlers too. A second pool keeps that burst from being refused for its own queue.

Siblings that went with it: reflection's echo of a message of 8 MiB outlived its stream's charge; a stranger's health checks could take 2 MB each once another call had admitted the connection; and a message in frames of one byte took fifty times its size.

**Tests.** `TestAnswersThatGRPCMakesByItselfAreCounted`, `TestEchoesThatOutliveTheirStreamAreCounted`. `TestABurstOnOneConnectionIsAnsweredInFull` guards the honest case.

**Cost.** Headers are decoded twice, and a call takes a few more uncontended locks. gRPC's headers may have 16 KiB, not 64. A caller that reads nothing for a minute loses its connection.
