package trail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// slackMs allows for clocks that differ, and for attempts that commit in another order than they began.
const slackMs = 10_000

// maxRelistings lets a node whose copy of the catalog is behind catch up.
const maxRelistings = 30

// Reader reads a page of a shard's trail, once the branches that are prepared there have ended.
type Reader func(context.Context, *api.TrailRequest) (*api.TrailReply, error)

// Partial is a transaction that some of its shards do not have.
type Partial struct {
	*api.TrailEntry
	// Kept has the shards that have their writes, and Lost those that do not. Of any other, the trail is too short or gone.
	Kept, Lost []api.ShardID
}

type attempt struct{ leader, sequence uint64 }

// comparison holds the transactions that some shard has yet to show. The trails' own bound limits it.
type comparison struct {
	read Reader
	open map[attempt]*Partial
	next map[api.ShardID]uint64
	// wholeSince is the time after which no entry of a shard has been trimmed unread.
	wholeSince map[api.ShardID]int64
	// completeSince is the time after which that holds for all of them, and none has been left behind in a parent either.
	completeSince int64
}

// Findings are what a comparison shows.
type Findings struct {
	// Partial has the transactions that are in part, and Untold those of which that can no longer be told, oldest first.
	Partial, Untold []*Partial
	// CompleteSinceMs is 0 if no trail has lost an entry. Otherwise a transaction from before it may be in neither list.
	CompleteSinceMs int64
}

// CompleteSince is CompleteSinceMs for a cluster whose shards have kept trails only since some time, unless that is 0.
func (f Findings) CompleteSince(keptSinceMs int64) int64 {
	if keptSinceMs == 0 {
		return f.CompleteSinceMs
	}
	return max(f.CompleteSinceMs, keptSinceMs+slackMs)
}

// CompareListed is Compare for the shards that list returns, which may be split or merged meanwhile. It then begins again
// with a new list, since the children have their parents' trails. It gives up once maxRelistings have brought no news.
func CompareListed(ctx context.Context, read Reader, list func() ([]api.ShardID, error)) (Findings, error) {
	var last []api.ShardID
	for unchanged := 0; ; unchanged++ {
		shards, err := list()
		if err != nil {
			return Findings{}, err
		}
		if !slices.Equal(shards, last) {
			last, unchanged = shards, 0
		}
		found, err := Compare(ctx, read, shards)
		refusal, _ := errors.AsType[*api.Error](err)
		if code := refusal.GetCode(); code != api.Error_SHARD_GONE && code != api.Error_NOT_FOUND || unchanged == maxRelistings {
			return found, err
		}
	}
}

// Compare reads the trails of all base shards, which may go on committing. It stops at the first failure.
func Compare(ctx context.Context, read Reader, shards []api.ShardID) (found Findings, _ error) {
	c := comparison{read, map[attempt]*Partial{}, map[api.ShardID]uint64{}, map[api.ShardID]int64{}, 0}
	// What one shard showed in the first round had been prepared at all the others, so they show it in the second.
	for _, first := range []bool{true, false} {
		for _, shard := range shards {
			if err := c.follow(ctx, shard, first); err != nil {
				return Findings{}, fmt.Errorf("shard %d: %w", shard, err)
			}
		}
	}
	for _, p := range c.open {
		for _, w := range p.Writes {
			_, read := c.next[w.Shard]
			if read && p.TimeMs >= c.wholeSince[w.Shard] && !slices.Contains(p.Kept, w.Shard) && !slices.Contains(p.Lost, w.Shard) {
				p.Lost = append(p.Lost, w.Shard)
			}
		}
		if len(p.Lost) > 0 {
			found.Partial = append(found.Partial, p)
		} else {
			found.Untold = append(found.Untold, p)
		}
	}
	slices.SortFunc(found.Partial, byAge)
	slices.SortFunc(found.Untold, byAge)
	found.CompleteSinceMs = c.completeSince
	return found, nil
}

func byAge(a, b *Partial) int {
	return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Leader, b.Leader), cmp.Compare(a.Sequence, b.Sequence))
}

// follow reads on to the end of a trail.
func (c *comparison) follow(ctx context.Context, shard api.ShardID, takesNew bool) error {
	for {
		page, err := c.read(ctx, &api.TrailRequest{Shard: shard, From: c.next[shard]})
		if err != nil {
			return err
		}
		if page.Trimmed && len(page.Entries) > 0 {
			c.wholeSince[shard] = page.Entries[0].TimeMs + slackMs
		}
		if c.completeSince = max(c.completeSince, c.wholeSince[shard]); page.LeftBehindMs != 0 {
			c.completeSince = max(c.completeSince, page.LeftBehindMs+slackMs)
		}
		for _, entry := range page.Entries {
			c.note(cmp.Or(entry.Ancestor, shard), entry, takesNew)
		}
		full := page.Next-c.next[shard] >= pageBytes // A busy shard would never give an empty page.
		if c.next[shard] = page.Next; !full {
			return nil
		}
	}
}

func (c *comparison) note(shard api.ShardID, entry *api.TrailEntry, takesNew bool) {
	id := attempt{entry.Leader, entry.Sequence}
	if c.open[id] == nil && takesNew {
		c.open[id] = &Partial{TrailEntry: entry}
	}
	p := c.open[id]
	if p == nil {
		return
	}
	p.Kept = append(p.Kept, shard)
	for i, w := range entry.Writes {
		if w.Shard == shard {
			p.Writes[i] = w
		}
	}
	if !slices.ContainsFunc(p.Writes, func(w *api.TrailWrite) bool { return !slices.Contains(p.Kept, w.Shard) }) {
		delete(c.open, id)
	}
}
