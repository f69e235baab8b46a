# `./test.sh` failed on a fresh machine

**How it showed.** Its third check stopped with "spin: command not found", minutes after the start.

**Cause.** Only `.ci/run` installed Spin, gcc and Python's `venv`.

**Fix.** `./test.sh` first installs what the chosen checks lack, or says at once what it could not. `.ci/run` adds only the browser for the console's tests.

**Test.** CI on a new machine takes this path. It was also run by hand, on an overlay of a machine from which Spin had been removed.

**Cost.** Where something is missing, `./test.sh` needs root or `sudo`.
