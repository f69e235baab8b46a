# The final figures of 0.1.0

Every run was on a fresh virtual machine with 32 AMD EPYC cores, 128 GiB and one disk, which the servers and the
generator shared. Its host had other tenants. *Host wait* is the time for which the machine's CPUs together waited for
the host's, over a whole command. A few seconds is a quiet host. Every run that we made is here, in its order.

## The comparison

Three rounds of `bench/compare.sh` at 6d9b5984, with 6 s at each rate. No answer was wrong, and our audits passed.
[peers.csv](../../bench/results/peers.csv) has every row. The host wait was 2.8, 1.4 and 4.5 s for this version and
07279f2b together, and 503, 13 and 7.7 s for the baseline, PostgreSQL and MongoDB together.
