# Dropping a table or an index

**The problem.** Shards serve without the catalog, and that is a promise. So a shard that is cut off together with some clients
goes on serving a table that the catalog has dropped. The first version waited 5 s for such a shard (2 s for an index's), and then freed the name.
An attack from outside cut two nodes of five off, dropped the table and made it again: the small side acknowledged writes that were never seen again.
We had taken the timeout for kindness to an operator whose node is down. But down and cut off look the same.

## Options

None of these differs in the cost of a read or a write, except the second, so we chose by argument and measured no alternative.

| Option | |
|---|---|
| A longer timeout | Loses the same writes in a longer partition. |
| Each shard holds a lease from the catalog, and a drop waits it out | A drop always ends. But writes would stop when the catalog does, and lean on clocks. |
| Free the name at once, and have requests carry the table's id | They do, in effect: they name a shard. But a client on the small side has the old id, and nothing there can tell it so. |
| Acknowledge at once, and hold back only the name | The old table takes writes after "dropped". They are lost, however fairly, and its records can still be read. |
| **Wait for a fence in every shard's log** | Chosen. A drop can stay pending for as long as a partition lasts, and a shard that is lost for good needs `give-up`. |

## What the wait brought with it

- **What to say meanwhile.** We first meant to keep `not_found` for a table that is being dropped. Then one client hears that its record is gone, and a later one on the other side
  reads it: no order of events explains both. So it is `unavailable`, and the drop takes effect when the table leaves the catalog.
- **Which error.** A pending drop is `outcome_unknown`, the one code that does not say "nothing was written", and that every client already retries. The catalog answers after 5 s,
  or half the caller's time, so that the shards' numbers arrive before the caller gives up. That timeout decides nothing.
  But only our own clients asked again, so a plain `DELETE` with a minute to spare failed after 5 s on a busy machine (`TestHTTP`, once). Now the node asks again under the same id
  until the caller has under 2 s left (`seeThrough`, `TestADropIsAwaitedForAsLongAsItsCallerHasTime`). A longer wait at the catalog would have held one of its places, and a leader of the last release would not have it.
- **Followers have no fence.** Any replica answers a unique lookup that hits, and a minority may never get the entry. Confirming each hit would cost every login a round.
  Instead the read that a hit makes anyway names its build, for two or three bytes, and the base shard's fence does for both.
- **The `duplicate` from a dropped index** had two ways. The timeout could acknowledge a drop before a base shard had heard of it. And a second `DELETE`, sent after a lost reply,
  got `not_found` at once. We do not know which the attack met. The index shard itself was right each time: another record did have the value.
- **Rebuilds** leave an old build behind, whose shards may not have heard. A drop of the name has to wait for those too.
- **API keys** have no log to fence: each node judges by its own copy. So a revocation waits until every node has saved it, and otherwise names those that have not.
  A node that is restored from an old disk still accepts the key until it hears from the catalog.

- **One base shard's word was not enough.** A review found that one base shard could take a duplicate while another, which had not heard, still vouched for a stranded follower's hit.
  The lookup then named one owner of two. So a base shard stops vouching when it logs that the build is retiring, and none drops the build until all have logged that.

## Why a drop cannot end during the partition

We asked again whether a drop could succeed once each shard has either logged its fence or provably stopped. For a table it cannot. To a majority of a base shard that is cut off, a run with a drop
and a run without one look the same. It must then refuse in both: at once, which puts the catalog into every read and write, or after a time, which is a lease, and keys may not lean on clocks.
Either way the tables would stop when the catalog does.

For a unique index it could. Only a miss is answered without a base shard, so a miss would need a base shard's word too: by one more round trip each time, or by a lease.
The drop would then wait for base shards alone. But every lookup of an unknown email would pay that trip or lean on clocks, and fail whenever its index shard reaches no base shard, for the sake of a rare command.
We did not build or measure it.

## Request ids outlive their table

A try names its table by name. We first let results go with their table, so a write that was retried or held up across a re-creation took effect twice, and we had the checker allow that.

| Option | |
|---|---|
| The table's id in each try | The Go client does that within a call. A caller by HTTP whose reply was lost has no id to give. |
| Refuse ids that are older than the table | Leans on the callers' clocks: one that is ahead gets through. |
| Keep the old shards, and ask them | The new table would depend on shards that were dropped to be rid of them. |
| Hand over all results | Ten minutes of a busy table are millions. |
| Hand over a digest | Built first, and removed in d2c82d3. It listed 4,096 ids of each kind for the last 4,096 drops, and was wrong beyond either. |
| **Hand over the latest time in any id** | Chosen, once [every id had a time](late-tries.md). Each base shard reports it with its fence. It has since [become spans](../bugs/bug-38-one-fast-clock.md). |

The catalog keeps 65,536 such times, by the hash of the name, so it forgets none. A caller whose clock is a little ahead would make the new table refuse
everybody's ids for a while, so the creation waits until that time has come. A shard that was given up reports nothing, and is taken to have had the latest id that it could.

## What is left

- While the base shards log an index's removal one by one, one may accept a shared value and another later refuse one. Both answers are true of the records, and the drop is not yet acknowledged.
- An index could not be dropped while a base shard of its table had no copy left. That is [mended since](../bugs/bug-drop-beside-a-shard-with-no-copy.md).

## Giving the disk back

A dropped space is one range deletion, which waited in a memtable that nothing flushed. A flush alone brought 183 MiB down to 63 MiB, and left half in a test
where spaces share tables. With a compaction of the dropped ranges after it, nothing was left. It is skipped if it would free under a fiftieth of the engine, since a replica that moves away
is dropped the same way, under load. We did not measure what it costs a busy node. Pebble's `Excise` would cost less, but takes the keys from open snapshots too, and a replica may still be sending one.

## Testing

The checker assigns each call to a lifetime of its name by the call's times alone (`lifetimes.go`). The simulation's clients had always used the newest catalog, which no client behind a partition has,
so those of the reused table use their own node's copy. Each planted bug was caught by the random schedules:

| Planted | A seed that caught it, counting up from 1 |
|---|--:|
| `table-drop-times-out` | 552 |
| `index-drop-times-out` | 283 |
| `table-drop-forgets-indexes` | 14 |
| `duplicate-from-dropped-index` | 243 |
| `dropping-table-not-found` | 27 |
| `dropping-index-not-found` | 120 |
| `lookup-outlives-its-index` | 809 |

The seeds shift with every change to the simulation: on other commits these took up to 2,000. The rules for rebuilds are held by scripted tests only.
On real processes, 100 s of `chaos --faults drop-cut-off --nodes 5` with the first of these bugs gave 232 violations.

The follower's bug hid for thousands of seeds from a fault that only cut links, probably because a node's heartbeats go round a broken link. It took a fault that keeps the news itself from one node,
and clients that ask every replica the moment that a drop is acknowledged.
