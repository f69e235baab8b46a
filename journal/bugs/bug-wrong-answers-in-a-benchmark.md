# A benchmark reported 24 wrong answers about emails

**How it showed.** In [one run at `fd92e3e`](../speed/transport.md), on a machine that was starved of CPU. The details were not kept.

**Cause.** The benchmark, and not the store. Two writes raced for an email, and the oracle let the winner change its email again before the rival's write had arrived. Both then rightly won, and logins rightly found the rival.

**Fix.** `9e5389f` keeps the account reserved until the rival has its answer.

**How we know.** We starved three nodes and the generator on four cores, with `bench steady --nodes 3 --rate 30000 --duration 8s --accounts 50000 --orders 20000 --mix login=20,signup=3,change_email=20` and few shards.

| Build | Wrong answers, by seed |
|---|---|
| `fd92e3e` | 15, 15, 16: all `email_has_two_owners` or `wrong_login` |
| The same store, with only the oracle's fix | 0, 0, 0 |
| This release | 0, 0 |

The first run's 24 cannot be looked at again, but they were of the same kind, on the same code and under the same strain.
