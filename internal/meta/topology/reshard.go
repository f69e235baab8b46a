package topology

import (
	"math"
	"math/bits"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// Position returns the place of a shard among some ranges, or -1.
func Position(ranges []*api.Range, shard api.ShardID) int {
	return slices.IndexFunc(ranges, func(r *api.Range) bool { return r.Shard == shard })
}

// Has reports whether a shard has one of some ranges.
func Has(ranges []*api.Range, shard api.ShardID) bool { return Position(ranges, shard) >= 0 }

// LastHash returns the last hash of one of a table's ranges.
func LastHash(ranges []*api.Range, position int) uint64 {
	if position+1 == len(ranges) {
		return math.MaxUint64
	}
	return ranges[position+1].Start - 1
}

// ParentIn returns the step in which a base shard is a parent, or nil.
func ParentIn(t *api.Table, shard api.ShardID) *api.ReshardStep {
	return findStep(t, func(s *api.ReshardStep) bool { return Has(s.Parents, shard) })
}

// ChildIn returns the step in which a base shard is a child, or nil.
func ChildIn(t *api.Table, shard api.ShardID) *api.ReshardStep {
	return findStep(t, func(s *api.ReshardStep) bool { return Has(s.Children, shard) })
}

func findStep(t *api.Table, wanted func(*api.ReshardStep) bool) *api.ReshardStep {
	if at := slices.IndexFunc(t.GetSteps(), wanted); at >= 0 {
		return t.Steps[at]
	}
	return nil
}

// CutOver returns a copy of some ranges in which a step's children have taken the place of its parents.
func CutOver(ranges []*api.Range, step *api.ReshardStep) []*api.Range {
	at := Position(ranges, step.Parents[0].Shard)
	return slices.Concat(ranges[:at], step.Children, ranges[at+len(step.Parents):])
}

// MayServe returns the base shards that may be answering clients: the table's ranges, and the parents that may not have heard of their cutover.
func MayServe(t *api.Table) []*api.Range {
	all := slices.Clip(t.Ranges)
	for _, step := range t.Steps {
		if step.Cutover != 0 {
			all = append(all, step.Parents...)
		}
	}
	return all
}

// Abandoned reports whether every voter of a shard has been given up, so that it can never answer again.
func Abandoned(s *api.Shard) bool {
	return s != nil && !slices.ContainsFunc(s.Members, func(m *api.Member) bool { return !m.GivenUp && !slices.Contains(s.Joining, m.Replica) })
}

// ReshardProgress says how far a table that is being resharded has come, from 0 to 1, by how many of the ranges that it is to
// have it has already. Given its shards' status, a child counts by the share of its step's records that have been copied.
// The last hundredth stands for the end of the former shards.
func ReshardProgress(t *api.Table, shards []*api.ShardStatus) float64 {
	if t.WantedShards == 0 {
		return 0
	}
	records := map[api.ShardID]uint64{}
	for _, s := range shards {
		records[s.Shard.Id] = s.Rows
	}
	sum := func(ranges []*api.Range) (all float64) {
		for _, r := range ranges {
			all += float64(records[r.Shard])
		}
		return all
	}
	reached := countWanted(t.Ranges, math.MaxUint64, t.WantedShards)
	for _, step := range t.Steps {
		if total := sum(step.Parents); step.Cutover == 0 && total > 0 {
			reached += countWanted(step.Children, step.Last, t.WantedShards) * min(sum(step.Children)/total, 1)
		}
	}
	return 0.99 * reached / float64(t.WantedShards)
}

// countWanted counts the ranges, of some that end at a hash, which are among so many of equal width.
func countWanted(ranges []*api.Range, last uint64, wanted uint32) (count float64) {
	for _, r := range slices.Backward(ranges) {
		i, _ := bits.Mul64(last, uint64(wanted))
		next := uint32(i) + 1 // the only boundary that the range could end at
		if r.Start == Boundary(next-1, wanted) && (last == math.MaxUint64 || next < wanted && last+1 == Boundary(next, wanted)) {
			count++
		}
		last = r.Start - 1
	}
	return count
}

// Boundary returns where one of some ranges of equal width begins. Those of a number are among those of its multiples.
func Boundary(i, count uint32) uint64 {
	start, _ := bits.Div64(uint64(i), 0, uint64(count))
	return start
}
