# Tests that changed with data format 7

Each test that was changed after it had failed, or that a fix made impossible to keep.
