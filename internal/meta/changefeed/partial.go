package changefeed

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A shard sends the changes of one commit time whole, and those may be more than a caller's library takes. A page then has
// the first of them by rank, and its cursor names the next. The page after it reads them all again, and drops those before.
// Ranks depend only on keys, so such a position can be divided like any other.

// leastReplyBytes has room for an ordinary page with the longest cursor.
const leastReplyBytes = 4 << 20

// roomForChanges returns how much of the caller's limit the rest of a reply surely leaves.
func (r *Reader) roomForChanges() int {
	const otherBytes, positionBytes = 16 << 10, 56
	room := max(int(r.req.MaxReplyBytes), leastReplyBytes) - otherBytes
	for _, p := range r.parts {
		room -= (positionBytes + p.at.Snapshot.SizeVT() + p.held.GetTo().GetSnapshot().SizeVT()) * 4 / 3
	}
	return max(room, pageBytes)
}

// fitted returns an answer, or as much of its start as the caller can take.
func (r *Reader) fitted(reply *api.ShardChangesReply) *api.ShardChangesReply {
	if !r.divides || reply.SizeVT() <= pageBytes {
		return reply
	}
	const framingBytes = 5
	changes, room := slices.Clone(reply.Changes), r.roomForChanges()
	slices.SortFunc(changes, compareRanks)
	for i, c := range changes {
		if room -= c.SizeVT() + framingBytes; room < 0 && i > 0 && c.TimeUs != 0 && compareRanks(changes[i-1], c) < 0 {
			to := reply.To.CloneVT()
			// SkippedUs has the cursor expire if a restore undoes the commit.
			to.TimeUs, to.SkippedUs, to.Next = c.TimeUs-1, max(to.SkippedUs, c.TimeUs), RankOf(c)
			return &api.ShardChangesReply{Changes: changes[:i], To: to, More: true, NowUs: reply.NowUs}
		}
	}
	return reply
}

func compareRanks(a, b *api.Change) int {
	return cmp.Or(cmp.Compare(a.TimeUs, b.TimeUs), cmp.Compare(RankOf(a).Tie, RankOf(b).Tie))
}

// dropBefore takes out of an answer what earlier pages have had.
func dropBefore(next *api.ChangeRank, reply *api.ShardChangesReply) {
	reply.Changes = slices.DeleteFunc(reply.Changes, func(c *api.Change) bool { return c.TimeUs == next.TimeUs && RankOf(c).Tie < next.Tie })
	if reply.To.Next = nil; reply.To.TimeUs < next.TimeUs {
		reply.To.Next = next
	}
}
