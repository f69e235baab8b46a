# Python batches stay with a cut off node

- **Found by:** The test of the clients.
- **Seen:** Every batch failed while two other nodes served.
- **Cause:** Only a request that failed whole moved on.
- **Fix:** So does one with an item that is unavailable or in doubt.
- **Test:** `test_batches_move_on_from_a_node_that_is_cut_off`.
- **Cost:** None known.
