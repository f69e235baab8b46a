# `CreateTable` was made twice across the rise of the format

**Who found it.** The test of the clients.

**How it showed.** A table with a stream was made at format 4. After the rise its retry was told that the table existed, and a
late try brought it back once deleted.

**Cause.** A change's id covers its translation, which from format 5 on has a mark in the stream's label, and plain names.

**Fix.** A stamped change's fingerprint leaves those out.

**Test.** `TestACreationIsTheSameChangeAtEveryFormat`, which failed without it.
