# What HTTP costs

`ledgerline bench steady --http` measures it.
