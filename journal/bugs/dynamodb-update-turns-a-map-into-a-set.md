# A DynamoDB update turns a map into a set

- **Found by:** The test of DynamoDB's protocol. Only the name of its case was kept, so the test was written from that.
- **Seen:** A map that an update or a projection left with only `$set` came back as `SS`.
- **Cause:** Only the values in a request were checked for that shape.
- **Fix:** An update by exact steps, as all of DynamoDB's are, refuses to make the shape, and takes no map for an empty set. A projection is spelled as a map. The `size` of the map `{"$set": []}` is still 0.
- **Test:** `TestAMapNeverComesBackAsASet`.
- **Cost:** A native update whose paths are all lists of steps is refused in the same cases.
