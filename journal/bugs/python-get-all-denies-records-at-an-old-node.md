# Python get_all denies records at an old node

- **Found by:** The test of the clients.
- **Seen:** `get_all` said NotFound for records that exist.
- **Cause:** The node's "no such path" was copied to each key.
- **Fix:** That answer is `Invalid`, in every call.
- **Test:** `test_a_call_that_a_node_lacks_denies_no_record`.
- **Cost:** None known.
