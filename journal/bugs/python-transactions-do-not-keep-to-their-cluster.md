# Python transactions do not keep to their cluster

- **Found by:** The test of the clients.
- **Seen:** A client that made only transactions wrote to a second cluster.
- **Cause:** Only successes under `tables/` named the cluster.
- **Fix:** Any answer about a record does.
- **Test:** `test_any_answer_of_a_table_binds_the_client_to_its_cluster`.
- **Cost:** None known.
