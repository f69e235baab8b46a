# The shipped unit had an older systemd kill the node

**Who found it.** An outside test of 0.2.0. It used a filter of its own, and no old systemd was run, then or since.

**How it showed.** The node died of SIGSYS before its first write.

**Cause.** It tried `epoll_pwait2` to see whether the kernel has it. A filter that does not list a call kills the process for it.

**Fix.** The unit has such calls fail instead. For units that were copied by hand, and for programs with the Go client, the call is not tried on kernels before 5.11.

**Cost.** None. A newer kernel under an old unit and an old systemd still needs the new unit.

**Test.** `TestTheUnitsFilterFailsACallAndKillsNoNode`, `TestAKernelIsAskedOnlyForTheCallsThatItHas`.
