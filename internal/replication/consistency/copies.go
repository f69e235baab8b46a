package consistency

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/membership"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A snapshot carries its sender's errors along, so the two replicas would outvote a right one.
// They therefore count as one witness, until all voters have agreed on all of the copy.

// maxCopiedFrom bounds a chain of copies that no check has ended. Its first link is always kept.
const maxCopiedFrom = 16

// NoteCopy takes a state that a replica has loaded, and notes whether it came from another.
func NoteCopy(applied *wire.Applied, self api.ReplicaID) {
	if from := applied.Holder; from != 0 && from != self {
		if len(applied.CopiedFrom) == maxCopiedFrom {
			applied.CopiedFrom = slices.Delete(applied.CopiedFrom, 1, 2)
		}
		applied.CopiedFrom, applied.CopyCursor = append(applied.CopiedFrom, from), nil
	}
	applied.Holder = self
}

// checkCopy has a cursor of its own, since the shard's may have passed a span before that was copied.
func checkCopy(applied *wire.Applied, verdict *wire.CheckVerdict, self api.NodeID) {
	result := verdict.Result
	// A demoted voter is not listed as absent, and may be the only right one.
	alike := !result.Differs() && len(result.Absent) == 0 && applied.Group.GetDemoted() == 0 && slices.Contains(result.Compared, self)
	switch {
	case len(applied.CopiedFrom) == 0 || !alike || bytes.Compare(verdict.From, applied.CopyCursor) > 0:
	case len(result.Cursor) == 0:
		applied.CopiedFrom, applied.CopyCursor = nil, nil
	case bytes.Compare(result.Cursor, applied.CopyCursor) > 0:
		applied.CopyCursor = bytes.Clone(result.Cursor)
	}
}

// copiesAmong returns the voters with some checksum that share a source with another of them. The one that is nearest to it is left out.
func copiesAmong(voters []*api.Member, sums []memberSum, sum uint64) (copies []api.NodeID) {
	var sources []api.ReplicaID
	counted := func(id api.ReplicaID) bool { return slices.Contains(sources, id) }
	for _, s := range slices.SortedStableFunc(slices.Values(sums), func(a, b memberSum) int { return len(a.CopiedFrom) - len(b.CopiedFrom) }) {
		if s.Sum != sum || membership.Find(voters, s.Replica) == nil {
			continue
		}
		if counted(s.Replica) || slices.ContainsFunc(s.CopiedFrom, counted) {
			copies = append(copies, s.Node)
		}
		sources = append(append(sources, s.Replica), s.CopiedFrom...)
	}
	return copies
}
