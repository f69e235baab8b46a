# A damaged `log.end` passed for a new one

**How it showed.** A lone node lost power, and its last frames and `log.end` were overwritten with garbage. It then denied a confirmed write, under a clean `status`.

**Cause.** The file had one slot, which each commit overwrote. A power cut may spoil the sector that is being written, so a bad checksum had to count as "nothing recorded". We had listed this as damage that leaves no trace. The bad checksum is one.

**Fix.** Two slots, a page apart, bracket the last frame:

1. One slot durably has the frame's start. It usually has that already, as the end of the frame before. For the first frame of a process or of a segment, the slot that was written last, or is bad, is written again.
2. The frame is written and synced.
3. The other slot gets the frame's end, and is synced. Only then is the frame confirmed.

## What it guarantees

| A start finds | It concludes |
|---|---|
| A log that ends before the furthest sound slot, or whose last segment is shorter than that says | The end is lost. |
| Otherwise, two sound slots | The log is whole. A bad frame beyond them is torn, and was never confirmed. |
| One bad slot, and a log that goes on beyond the other | The log is whole. At most one confirmed frame lies beyond a sound slot. |
| One bad slot, and a log that ends at the other; two bad slots; an empty or missing file | The end is in doubt. It counts as lost, unless the marker in memory vouches for the log. |

- **No silent loss.** If a confirmed frame is spoiled, cut off or deleted, that is reported, whatever else is spoiled, cut off or deleted with it.
- **No false alarm from power cuts,** however many, even if each leaves the slot under way old, new or garbage. Only one slot is ever unsynced, and only while the log durably goes on beyond the other.
- **Not covered: sound but older bytes.** A disk that drops synced writes to both files, or a restore of both, makes an old copy.
- **Not covered: a file of exactly 16 or 28 bytes.** It has yet to get its second slot, and says nothing if it is bad. So does every file before data format 6.
- **The price.** Damage to the older slot alone looks like damage to the newer one and to the last frame. After a reboot it counts as a lost end, which the other replicas mend, and which stops a lone node.

[The design with one sync](../storage/one-sync.md) keeps the first, and the second unless a power cut leaves garbage. The hard pair of histories is a confirmed last frame that rots together with every witness of it, and a power cut that spoils all that one sync was writing. Here they differ, because the frame and its witness are never unsynced together.

| Option | Verdict |
|---|---|
| One slot, and a bad checksum is damage | A power cut that spoils the sector stops a sound node. |
| Both slots in each sync | One power cut may spoil both. |
| Two slots in turn, without step 1 | A start may find a frame beyond both. The next confirmed frame then lies two beyond the older slot, and can be lost in silence. |
| Doubt is always a loss | A restart of the process would rebuild a node whose marker proves it whole, and `extract` would drop sound entries. |

**Tests.** `model/log_end.pml` breaks without each rule. `TestDamageToTheLastFrameAndToTheEndFileIsReported` was an expected failure, and has a planted bug. `TestATornSlotIsNoDamage` and `TestALoneNodeWithoutItsEndFileGoesOnOnlyIfItsMarkerVouches` are new.

**Cost.** One more sync for each start and each segment, and none for a commit.
