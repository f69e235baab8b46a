# `demo` left its nodes' markers behind

**Found by** the test of the commands. Each run left three files in /dev/shm, though its help says that it leaves nothing.

**Cause and fix.** It deleted only its directory, as did `bench` and `chaos`. All three now use `local.Remove`, which takes the markers too.

**Test.** `TestDemo`.
