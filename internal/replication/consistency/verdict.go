package consistency

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

type memberSum struct {
	*api.Member
	*wire.Checksum
}

// judge compares the checksums of one span. A learner is held to the majority, but is no part of it.
func judge(voters []*api.Member, sums []memberSum) *wire.CheckVerdict {
	result := &api.CheckReplicasReply{}
	verdict := &wire.CheckVerdict{Result: result}
	votes := map[uint64]int{}
	for _, v := range voters {
		at := slices.IndexFunc(sums, func(s memberSum) bool { return s.Replica == v.Replica })
		if at < 0 {
			result.Absent = append(result.Absent, v.Node)
		} else {
			votes[sums[at].Sum]++
		}
	}
	for _, s := range sums {
		result.Compared = append(result.Compared, s.Node)
	}
	if len(sums) == 0 {
		return verdict
	}
	commonest := slices.MaxFunc(sums, func(a, b memberSum) int { return votes[a.Sum] - votes[b.Sum] })
	others := slices.DeleteFunc(slices.Clone(sums), func(s memberSum) bool { return s.Sum == commonest.Sum })
	copies := copiesAmong(voters, sums, commonest.Sum)
	if agreeing := votes[commonest.Sum]; len(others) > 0 && agreeing-len(copies) <= len(voters)-agreeing {
		result.NoMajority, result.Copies = true, copies
		return verdict
	}
	result.Cursor, result.Bytes = commonest.Next, commonest.Bytes
	for _, s := range others {
		result.Differing, verdict.Rebuild = append(result.Differing, s.Node), append(verdict.Rebuild, s.Replica)
	}
	return verdict
}

// Record applies a verdict to a shard's cursor and findings. It replaces the findings instead of changing them, since reports carry them.
func Record(applied *wire.Applied, verdict *wire.CheckVerdict, self api.NodeID) {
	checkCopy(applied, verdict, self)
	result, found := verdict.Result, cmp.Or(applied.Consistency.CloneVT(), &api.Consistency{})
	reached := bytes.Compare(verdict.From, applied.CheckCursor) <= 0
	switch {
	case result.Differs():
		found.Differences++
		found.DifferedAt, found.Differing, found.NoMajority = verdict.At, result.Differing, result.NoMajority
		if reached {
			applied.CheckCursor = bytes.Clone(verdict.From)
		}
	case !reached || len(result.Absent) > 0:
	case len(result.Cursor) == 0:
		found.CheckedAt, found.Differing, found.NoMajority = verdict.At, nil, false
		applied.CheckCursor = nil
	case bytes.Compare(result.Cursor, applied.CheckCursor) > 0:
		applied.CheckCursor = bytes.Clone(result.Cursor)
	}
	applied.Consistency = found
}
