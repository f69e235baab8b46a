# Python write loses its condition when sent again

- **Found by:** The test of the clients.
- **Seen:** A guarded delete was made at its second send.
- **Cause:** Its condition was an iterator, and empty by then.
- **Fix:** A write keeps its condition as a list, and refuses an empty iterator.
- **Test:** `test_a_condition_from_an_iterator_guards_every_write_that_it_is_given_to`.
- **Cost:** None known.
