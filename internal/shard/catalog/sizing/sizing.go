// Package sizing decides how many shards a table or an index should have, and how its hashes are divided among them.
// It is pure: the catalog shows a [Watch] what the shards report, now and then, and carries out its advice.
//
// Every change costs a pass over a table, so changes are large and rare. The number of shards doubles and halves, as a hash
// table's buckets do. It promises that no advice goes below a user's number, that only what has lasted is acted on,
// and that the state after a change is far from calling for the opposite one.
package sizing

import (
	"cmp"
	"slices"
	"time"
)

// Limits say when a shard is too large or too busy. Zero values stand for the defaults.
type Limits struct {
	// Bytes is a size on disk, and Load is in requests and commands a second.
	Bytes int64
	Load  int
	// Shards are added once they have been needed for SplitAfter, and taken away once they have not for MergeAfter.
	SplitAfter, MergeAfter time.Duration
}

// The defaults of Limits.
const (
	// DefaultBytes is a replica that is rebuilt in a few minutes.
	DefaultBytes = 8 << 30
	// DefaultLoad is about a quarter of a core, which leaves placement the freedom to even out the nodes.
	DefaultLoad = 5000
	// DefaultSplitAfter outlasts a burst, and the catching up after a failure.
	DefaultSplitAfter = 2 * time.Minute
	// DefaultMergeAfter takes in a whole day, so that no night undoes what the next morning needs.
	DefaultMergeAfter = 25 * time.Hour
)

const (
	// A user who has given a number is overruled only at so many times the limits: by default, when a shard fills a core.
	overruleAt = 4
	// Shards are merged only if the result stays under this part of the limits.
	mergeUnder = 4
	// maxGrowth is the most that one change multiplies the shards by.
	maxGrowth = 8
	// A value gets a shard of its own if it has at least the first part of an overloaded shard's load. With
	// more than the second it has the shard nearly to itself already, and only a spread or relays can help.
	leastShare, mostShare = 1.0 / 3, 3.0 / 4

	maxLookInterval = 5 * time.Second
	leastLooks      = 4
)

// WithDefaults fills in the limits that are zero.
func (l Limits) WithDefaults() Limits {
	return Limits{cmp.Or(l.Bytes, DefaultBytes), cmp.Or(l.Load, DefaultLoad), cmp.Or(l.SplitAfter, DefaultSplitAfter), cmp.Or(l.MergeAfter, DefaultMergeAfter)}
}

// LookInterval is how often a Watch is to be shown its subject.
func (l Limits) LookInterval() time.Duration { return min(l.SplitAfter/leastLooks, maxLookInterval) }

// Shard is what one shard reports.
type Shard struct {
	Bytes int64
	Load  int
	// Busiest is the value of an index that causes the most load here, and Share its part of that.
	Busiest string
	Share   float64
	// Isolated, unless empty, is the value that has this shard to itself.
	Isolated string
}

// Subject is a table or an index at one instant.
type Subject struct {
	Shards []Shard
	// It is to have from Least to Most shards. Chosen says that Least is a user's number.
	Least, Most int
	Chosen      bool
	// Lanes is how many shards the cluster can keep busy at once. More than that would only divide the same cores.
	Lanes int
	// Cool lists the spread values that would fit one shard with ease.
	Cool []string
}

// Advice is a layout to change to.
type Advice struct {
	Shards int
	// Isolated lists all the values that are to have a shard of their own, and Narrow those that are to be spread no more.
	Isolated, Narrow []string
	Reason           string
}

// A wish is one change that a subject calls for at one instant.
type wish struct {
	kind   kind
	factor int
	value  string
}

type kind int

// The kinds that add shards come first.
const (
	splitForSize kind = iota
	splitForLoad
	isolate
	merge
	release
	narrow
)

var reasons = [...]string{
	splitForSize: "its shards are large", splitForLoad: "its shards are busy", isolate: "a value is busy",
	merge: "its shards are small and quiet", release: "a busy value has cooled", narrow: "a spread value has cooled",
}

// Watch remembers for how long one subject has called for each change. The zero Watch has seen nothing.
type Watch struct {
	// It counts looks and not time, so that a stretch in which nothing was known is evidence of nothing.
	looks map[wish]int
}

// Look takes in a subject, and returns the change that is due, if any.
func (w *Watch) Look(l Limits, s Subject) (advice Advice, due bool) {
	earlier := w.looks
	w.looks = map[wish]int{}
	var lasting []wish
	for _, wish := range l.wishes(s) {
		w.looks[wish] = earlier[wish] + 1
		patience := l.SplitAfter
		if wish.kind >= merge {
			patience = l.MergeAfter
		}
		if time.Duration(earlier[wish])*l.LookInterval() >= patience {
			lasting = append(lasting, wish)
		}
	}
	return grant(s, lasting)
}

// wishes goes by the median shard for growth, since more shards do nothing for one hot key or one large value.
func (l Limits) wishes(s Subject) (all []wish) {
	over := l
	if s.Chosen {
		over.Bytes, over.Load = overruleAt*l.Bytes, overruleAt*l.Load
	}
	var sizes []int64
	var loads []int
	for _, shard := range s.Shards {
		if shard.Isolated != "" {
			if 2*mergeUnder*shard.Load < l.Load {
				all = append(all, wish{kind: release, value: shard.Isolated})
			}
			continue
		}
		sizes, loads = append(sizes, shard.Bytes), append(loads, shard.Load)
		if shard.Load > over.Load && shard.Share >= leastShare && shard.Share <= mostShare {
			all = append(all, wish{kind: isolate, value: shard.Busiest})
		}
	}
	slices.Sort(sizes)
	slices.Sort(loads)
	count, median := len(sizes), (len(sizes)-1)/2
	for factor := 2; factor <= maxGrowth; factor *= 2 {
		if sizes[median] > over.Bytes*int64(factor/2) {
			all = append(all, wish{kind: splitForSize, factor: factor})
		}
		if loads[median] > over.Load*factor/2 && count*factor/2 < s.Lanes {
			all = append(all, wish{kind: splitForLoad, factor: factor})
		}
	}
	if len(s.Shards) > s.Least && 2*mergeUnder*sizes[median] < l.Bytes && 2*mergeUnder*loads[count-1] < l.Load {
		all = append(all, wish{kind: merge})
	}
	for _, value := range s.Cool {
		all = append(all, wish{kind: narrow, value: value})
	}
	return all
}

// grant makes one change of all the wishes that can be met.
func grant(s Subject, wishes []wish) (advice Advice, due bool) {
	for _, shard := range s.Shards {
		if shard.Isolated != "" {
			advice.Isolated = append(advice.Isolated, shard.Isolated)
		}
	}
	before := len(s.Shards) - ShardsPerIsolated*len(advice.Isolated)
	even := before // the shards that divide the hashes evenly
	fits := func(even, isolated int) bool {
		total := even + ShardsPerIsolated*isolated
		return total <= s.Most && isolated <= MostIsolated(total)
	}
	slices.SortStableFunc(wishes, func(a, b wish) int { return cmp.Compare(a.kind, b.kind) })
	for _, w := range wishes {
		isolated := len(advice.Isolated)
		switch half := max((before+1)/2, s.Least-ShardsPerIsolated*isolated); {
		case w.kind <= splitForLoad && before*w.factor > even && fits(before*w.factor, isolated):
			even = before * w.factor
		case w.kind == isolate && fits(even, isolated+1) && IsolatedFit(append(advice.Isolated, w.value)):
			advice.Isolated = append(advice.Isolated, w.value)
		case w.kind == merge && half < even && fits(half, isolated):
			even = half
		case w.kind == release:
			advice.Isolated = slices.DeleteFunc(advice.Isolated, func(value string) bool { return value == w.value })
		case w.kind == narrow:
			advice.Narrow = append(advice.Narrow, w.value)
		default:
			continue
		}
		advice.Reason = cmp.Or(advice.Reason, reasons[w.kind])
	}
	advice.Shards = max(even+ShardsPerIsolated*len(advice.Isolated), s.Least)
	return advice, advice.Reason != ""
}
