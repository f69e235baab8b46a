# A login in one hop

## How it was checked

**The model** (`model/login.pml`) has one value, and two records on two base shards. They take it, change, grow too large to be carried, are written again unchanged, and let it go.
Either side may change leaders. A lookup must return what was true at some instant of its call. The model leaves time to `lease.pml` and `leader.pml`, and assumes what they show.
It holds for three writes (914,664 states) and for four (11.2 million), and breaks without any one of ten rules. Three of those are easy to overlook, and the code had them right:
- A mark is kept though its entry does not exist yet, since an update can overtake the change that creates the entry.
- A change ends only the marks of its own attempt and earlier ones.
- A mark ends, and a lease begins, when the change is applied. A unique index does not show it when it arrives.

**The simulation** gained a writer that fights over one value, now and then with a record too large to carry, or the same record twice. A reader asks the moment that each write is acknowledged.
All these bugs were caught from the clients' history alone.

| Planted bug | A seed that caught it, at `37df465` |
|---|---|
| `update-not-marked` | 5 |
| `unchanged-record-not-sent` | 25 |
| `login-ignores-mark` | 2 |
| `login-without-source-lease` | 14 |
| `login-without-barrier` | 36, and one minute of chaos |
| `miss-without-barrier` | 18 |
| `mark-ends-on-arrival` | 5 |

The 5,000 schedules and the chaos runs of [leader-leases](leader-leases.md#how-it-was-checked) had no wrong login.
