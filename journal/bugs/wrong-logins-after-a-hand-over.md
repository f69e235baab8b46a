# Three wrong logins after a hand-over were not reproduced

**The lead.** In one experiment on speed, with one lane and in overload, a node judged itself sick and handed over, and the benchmark then counted three wrong logins.
That build had unsafe changes: followers applied in bulk, and no results were stored for retries. The answers were not at hand.

**What we ran.** Three nodes and the generator on three CPUs, often beside other tests, offering 14,000 to 35,000 calls a second, of which at most 23,000 were answered:

    ledgerline bench slow --nodes 3 --share-cpus --rate R --illness cpu,cpu,cpu --duration 8s --calm 4s --recovery 8s \
      --accounts 20000 --orders 20000 --clients 16 --account-shards 3 --order-shards 3 --email-shards 3 --merchant-shards 3 \
      -- --lanes 1 --memory 2GiB

The first three rows have the default mix, since our script failed to pass another on. The last two have `--mix login=40,create=10,close=10,signup=10,change_email=15`.

| Build | Runs | Times a node called itself sick | Wrong answers |
|---|--:|--:|---|
| `07279f2b` | 16 | 47 | none |
| `ef441f98` | 3 | 9 | none |
| `07279f2b`, where a retry ignores stored results | 8 | 23 | 1,885 and 798 in the two runs at 35,000: closed orders listed, and 15 lost writes. No wrong login. |
| `ef441f98`, many changes of email | 3 | 9 | none |
| Without stored results, many changes of email | 3 | 10 | none |

**What we read,** and found nothing wrong in:

- A leader renounces its lease as it sends the order to campaign (`term.prepare`), and for the rest of its term. Only that order frees followers from their promises early.
- A lease counts from when the promise was asked for, so an overloaded lane only shortens it. It is used only once all that is committed is applied.
- A login is answered from an entry only after a barrier, and only if the entry is unmarked and under its source's lease. Marks and leases end with the term, so a new leader reads the record. A follower answers only with a record that its base shard has confirmed.
- The oracle keeps an account reserved while a change of its email is unknown, and takes every other error to mean that nothing was written.

**The likeliest cause,** which is a guess. That last rule rests on stored results. A hand-over makes clients retry. Without results, a change of email can commit, and its retry be refused or applied again later. The oracle then expects the wrong email.
Our runs without results gave wrong answers, but no wrong login. So the lead is unexplained rather than refuted.

**Since then.** The leaders' leases that we read are gone, and that build with them. An outside test of 0.2.0 made 426,000 logins beside 213,000 races for an email, through 28 faults and 23 reshardings, and none was wrong.
The only wrong logins that have been shown since take [a pause of two machines with their clocks](../indexes/third-clock.md), which that run did not have. So the lead stays unexplained, and there is nothing left to run it on.
