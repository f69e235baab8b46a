package cli

import (
	"context"
	"errors"
	"slices"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

// maxWalks bounds the readings of an index for one page.
const maxWalks = 8

// pageScan makes one page of those that stop early.
type pageScan struct {
	client.Scan
	read  func(context.Context, client.Scan) (client.Page, error)
	count func(context.Context, client.Scan) (uint64, error)
	// key returns the fields that no two rows share, if those are known. It is nil unless an index is scanned.
	key func() []string
}

// page joins a table's pages as they come, since no record moves between those. An index's row can, and is then in two or in none.
// So its pages count only once two walks have found the same records, and all that the index counts.
// If the rows never stand still for so long, the first page is returned as it is, with its cursor.
func (s pageScan) page(ctx context.Context) (first client.Page, err error) {
	var all client.Page
	var before [][]string
	for range maxWalks {
		if first, all, err = s.walk(ctx); err != nil || s.key == nil || !first.StoppedEarly {
			return all, err
		}
		ids, distinct := s.identify(all.Rows)
		if distinct && slices.ContainsFunc(before, func(earlier []string) bool { return slices.Equal(ids, earlier) }) {
			if whole, err := s.hasAllCounted(ctx, all); whole || err != nil {
				return all, err
			}
		}
		if len(before) > 0 && !s.countable(all) { // Later walks might agree on the same miss.
			break
		}
		before = append(before, ids)
	}
	return first, nil
}

func (s pageScan) walk(ctx context.Context) (first, all client.Page, err error) {
	limit := schema.PageLimit(uint32(min(s.Limit, schema.MaxLimit)))
	first, err = s.read(ctx, s.Scan)
	for all = first; err == nil && all.StoppedEarly; {
		var next client.Page
		s.Cursor, s.Limit = all.Cursor, limit-len(all.Rows)
		next, err = s.read(ctx, s.Scan)
		next.Rows, next.Lag, next.LagKnown = slices.Concat(all.Rows, next.Rows), max(all.Lag, next.Lag), all.LagKnown && next.LagKnown
		all = next
	}
	return first, all, err
}

// identify returns the rows' keys, sorted, and whether none is there twice. Rows that may lack their keys stand for themselves.
func (s pageScan) identify(rows []client.Row) (ids []string, distinct bool) {
	var key []string
	if len(s.Project) == 0 {
		key = s.key()
	}
	for _, row := range rows {
		var id record.Doc
		for name, v := range row.Record.All() {
			if key == nil || slices.Contains(key, string(name)) {
				id = id.With(string(name), v)
			}
		}
		ids = append(ids, string(id))
	}
	slices.Sort(ids)
	return ids, key == nil || len(slices.Compact(slices.Clone(ids))) == len(ids)
}

// countable is true only of a page that stands for the whole scan.
func (s pageScan) countable(all client.Page) bool { return s.Cursor == "" && all.Cursor == "" }

func (s pageScan) hasAllCounted(ctx context.Context, all client.Page) (bool, error) {
	if !s.countable(all) {
		return true, nil
	}
	count, err := s.count(ctx, s.Scan)
	if errors.Is(err, client.ErrInexact) {
		err = nil
	}
	return count == uint64(len(all.Rows)), err
}

// keyOfRows returns nil for an index over a list, which has a record once for each element.
func keyOfRows(view *topology.View, table, index string) []string {
	t := view.TableNamed(table)
	if t == nil || topology.IndexNamed(t, index).GetDefinition().GetEach() != "" {
		return nil
	}
	return t.Key
}
