package bulk

import (
	"context"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// A sample reads so many pages of a table, and one of each unique index.
	sampledPages = 64
	// maxSoughtFields keeps a sample's filter within the limits of a condition.
	maxSoughtFields = 32
)

// Held has the kinds of value that a table's records were seen to have, by field.
type Held map[string][]record.Kind

// Sample looks for records that have some fields. A table may be too large to read, so a rare field can be missed.
// One in a unique index is not, since the index has only records with that field.
func Sample(ctx context.Context, cluster Cluster, table *api.Table, fields []string) (Held, error) {
	held := Held{}
	if len(fields) == 0 {
		return held, nil
	}
	read := func(req *api.ScanRequest) error {
		return persist(ctx, func() error {
			page, err := cluster.Scan(ctx, req)
			if err == nil {
				req.Cursor = page.Cursor
				held.see(page.Records, fields)
			}
			return err
		})
	}
	seek := func() (filter *api.Condition) {
		var terms []*api.Condition
		for _, name := range fields {
			if name != "" && held[name] == nil && len(terms) < maxSoughtFields {
				terms = append(terms, expr.Test(api.Condition_EXISTS, expr.At(&api.Path{Steps: []*api.Step{{Name: name}}})))
			}
		}
		if terms != nil {
			filter = expr.Or(terms...)
		}
		return filter
	}
	req := &api.ScanRequest{Table: table.Name, Limit: 200, Offline: topology.Offline(table)}
	for range sampledPages {
		if err := read(req); err != nil {
			return nil, err
		} else if len(req.Cursor) == 0 || seek() == nil {
			break
		}
		req.Filter = seek()
	}
	for _, index := range table.Indexes {
		if index.State == api.Index_READY && index.Definition.Unique {
			if err := read(&api.ScanRequest{Table: table.Name, Index: index.Name, Limit: 10, Full: true, Inexact: true}); err != nil {
				return nil, err
			}
		}
	}
	return held, nil
}

func (h Held) see(records [][]byte, fields []string) {
	for _, doc := range records {
		for _, name := range fields {
			values, _ := expr.AppendValues(nil, doc, name)
			for _, v := range values {
				if v.Kind() != record.KindNull && !slices.Contains(h[name], v.Kind()) {
					h[name] = append(h[name], v.Kind())
				}
			}
		}
	}
}
