package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// Records are placed by hash, so a few shards speak for all.
	sampledShards = 8
	sampleTimeout = 2 * time.Second
	// minFrozenEntries is the size below which a value is not worth the wider
	// queries, whatever its share.
	minFrozenEntries = 100_000
	// So many small entries take about 8 GiB, which is the usual size at which shards are added.
	maxBucketEntries = 128 << 20
	// A build's frozen spreads are kept like its definition. They may have between so many bytes, as the cluster has room.
	minFrozenBytes, maxFrozenBytes = 256, 8 << 10
	// maxDeclared bounds the declared spreads that are recorded, since every copy of the catalog has them.
	maxDeclared = 64
)

// sample estimates the entries that some base shards will give a new index.
type sample struct {
	pending, answered int
	entries           float64
	byValue           map[string]float64
}

// sample returns a build's sample, which it starts if need be. A shard that
// fails is left out: hot values are also found once the index is running.
func (l *leader) sample(t *api.Table, x *api.Index) *sample {
	if s := l.samples[x.Build]; s != nil {
		return s
	}
	s := &sample{byValue: map[string]float64{}}
	l.samples[x.Build] = s
	if x.Definition.Unique || x.Definition.NoSpreading {
		return s
	}
	s.pending = min(len(t.Ranges), sampledShards)
	for _, r := range t.Ranges[:s.pending] {
		request := &wire.Request{Op: &wire.Request_Sample{Sample: &wire.Sample{Definition: x.Definition}}}
		l.term.Call(r.Shard, request, sampleTimeout, func(reply *wire.Reply) { s.add(reply.GetSample()) })
	}
	return s
}

func (s *sample) add(reply *wire.SampleReply) {
	s.pending--
	if reply.GetSampled() == 0 {
		return
	}
	s.answered++
	scale := float64(reply.Rows) / float64(reply.Sampled)
	s.entries += scale * float64(reply.Entries)
	for i, value := range reply.Values {
		s.byValue[string(value)] += scale * float64(reply.Counts[i])
	}
}

// spreads picks the values that a build spreads from its start. Each page of such a value then waits for the slowest of its buckets.
//
// An index of a few states would use only a few shards. So if the values that would fill two shards or more hold most of the entries,
// each is made wide enough that a bucket is half of a shard's fair share. Otherwise they are the head of a long tail, such as the
// largest merchants, whose pages are also the most read. They are spread only as far as their size demands.
// See journal/speed/where-the-time-goes.md.
func (s *sample) spreads(baseShards int, indexShards uint32) []*api.Spread {
	var forBalance, forSize []*api.Spread
	var largeShare float64
	for value, sampled := range s.byValue {
		share, entries := sampled/s.entries, sampled*float64(baseShards)/float64(s.answered)
		if shardsFilled := share * float64(indexShards); shardsFilled >= 2 && entries >= minFrozenEntries {
			largeShare += share
			forBalance = append(forBalance, &api.Spread{Value: []byte(value), Width: uint32(math.Ceil(2 * shardsFilled))})
			forSize = append(forSize, &api.Spread{Value: []byte(value), Width: uint32(math.Ceil(min(entries/maxBucketEntries, 2*shardsFilled)))})
		}
	}
	if largeShare >= 0.5 {
		return widest(indexShards, forBalance)
	}
	return widest(indexShards, forSize)
}

// spreads returns each spread value of a build at its widest.
func spreads(x *api.Index, reports []*wire.Report) []*api.Spread {
	lists := [][]*api.Spread{x.Frozen}
	for _, r := range reports {
		lists = append(lists, r.GetIndex().GetSpreads())
	}
	return widest(x.Definition.Shards, lists...)
}

// freeze gives a new build of a table the widest of some spreads. Any of the others that is still hot is found again.
func (l *leader) freeze(t *api.Table, x *api.Index, spreads []*api.Spread) {
	for room := maxFrozenBytes; room >= minFrozenBytes; room /= 2 {
		x.Frozen, x.Sampled = widest(x.Definition.Shards, widestWithin(spreads, room)), widestWithin(x.Sampled, room)
		if l.checkCapacity(t.Name, l.layoutOf(t)) == nil {
			return
		}
	}
}

// widestWithin returns the widest of some spreads that together have at most so many bytes.
func widestWithin(spreads []*api.Spread, room int) (kept []*api.Spread) {
	for _, s := range slices.SortedStableFunc(slices.Values(spreads), func(a, b *api.Spread) int { return cmp.Compare(b.Width, a.Width) }) {
		if size := s.SizeVT(); size <= room {
			kept = append(kept, s)
			room -= size
		}
	}
	return kept
}

// widest merges lists of spreads for an index of so many shards. The result is in order of value.
func widest(shards uint32, lists ...[]*api.Spread) (merged []*api.Spread) {
	widths := map[string]uint32{}
	for _, s := range slices.Concat(lists...) {
		widths[string(s.Value)] = min(max(widths[string(s.Value)], s.Width), shards)
	}
	for _, value := range slices.Sorted(maps.Keys(widths)) {
		if widths[value] > 1 {
			merged = append(merged, &api.Spread{Value: []byte(value), Width: widths[value]})
		}
	}
	return merged
}

// declareSpread passes an operator's spread to the value's first bucket, which
// keeps it. Spreads only widen, so a repeat does no harm.
func (l *leader) declareSpread(r *shard.Request, declared *api.DeclareSpread) {
	x, spread, err := l.checkSpread(declared)
	if err != nil {
		r.Fail(err)
		return
	}
	r.Proposed = true
	request := &wire.Request{Op: &wire.Request_Spread{Spread: spread}}
	l.term.Call(schema.BucketShard(x.Ranges, spread.Value, 0), request, r.Deadline-l.term.Now(), func(reply *wire.Reply) {
		switch code := reply.Error.GetCode(); {
		case reply.Error == nil:
			e := l.edit()
			l.recordSpread(e, declared.Name, x, spread)
			l.commit(e, func() { answer(r, &wire.CatalogReply{Alter: &api.AlterReply{Version: l.machine.view.Version}}) })
		case code == api.Error_SHARD_GONE || code == api.Error_NOT_LEADER:
			// The caller would take these to be about the catalog.
			r.Fail(api.Errorf(api.Error_UNAVAILABLE, "index %q is changing; try again", x.Name))
		default:
			r.Fail(reply.Error)
		}
	})
}

// recordSpread has every later build of an index keep a spread that one build has taken.
// A build that has its shards already is told directly. That may fail, and costs only speed until the next build.
func (l *leader) recordSpread(e *edit, name *api.IndexName, taker *api.Index, spread *api.Spread) {
	t, x, _ := findIndex(l.ahead, name)
	if x == nil || t.Dropping || !sameIndex(x.Definition, taker.Definition) {
		return
	}
	declared := widest(schema.MaxShards, x.Declared, []*api.Spread{spread})
	fits := len(declared) <= maxDeclared && (&api.Index{Declared: declared}).SizeVT() <= maxFrozenBytes
	for _, other := range []*api.Index{x, topology.Shadow(t, x)} {
		if other == nil {
			continue
		}
		if fits && !slices.EqualFunc(declared, other.Declared, (*api.Spread).EqualVT) {
			e.index(t.Id, other.Build).Declared = declared
		}
		if other.Build != taker.Build && active(other) {
			request := &wire.Request{Op: &wire.Request_Spread{Spread: spread}}
			l.term.Call(schema.BucketShard(other.Ranges, spread.Value, 0), request, sampleTimeout, func(*wire.Reply) {})
		}
	}
}

// sameIndex reports whether two definitions differ at most in their number of shards.
func sameIndex(a, b *api.IndexDefinition) bool { return withShards(a, b.Shards).EqualVT(b) }

func (l *leader) checkSpread(declared *api.DeclareSpread) (*api.Index, *api.Spread, *api.Error) {
	t, x, refusal := findIndex(l.machine.view, declared.Name)
	switch {
	case refusal != nil:
		return nil, nil, refusal
	case x.Definition.Unique:
		return nil, nil, api.Errorf(api.Error_INVALID, "index %q is unique, and unique values are never spread", x.Name)
	case declared.Width < 1 || declared.Width > x.Definition.Shards:
		return nil, nil, api.Errorf(api.Error_INVALID, "the width must be from 1 to %d, the number of shards of index %q", x.Definition.Shards, x.Name)
	case !active(x):
		return nil, nil, api.Errorf(api.Error_INDEX_NOT_READY, "index %q has no shards yet; try again in a moment", x.Name)
	}
	value, err := schema.NewIndex(t, x.Definition).Value(declared.Match)
	if err != nil {
		return nil, nil, shard.AsError(err)
	}
	return x, &api.Spread{Value: value, Width: declared.Width}, nil
}
