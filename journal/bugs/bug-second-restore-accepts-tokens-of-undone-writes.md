# Bug: second restore accepts tokens of undone writes

**Found by** the test of the tools for data (`second_restore_accepts_tokens_of_undone_writes`).

**How it showed.** After a second restore, a query took the token of a write that this had undone.

**Cause.** A restored table refused only the tokens of the tables that its backup knew.

**Fix.** It refuses those of every earlier table of its name.

**Test.** `TestDoubts/another_restore`.

**Cost.** None.
