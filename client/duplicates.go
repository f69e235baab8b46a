package client

import (
	"context"
	"iter"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// twinSuffix names the temporary index by which a failed build's duplicates are listed.
const twinSuffix = ".duplicates"

// Duplicates yields every value of the index that several records share, with their keys, and stops after the first
// error. The value and each key are a [record.Doc]. One that has over 1,000 records may come in several parts.
//
// A unique build that has failed keeps no entries. For such an index this builds one like it that is not unique, under
// its name with ".duplicates" added, and drops that at the end. So it takes as long as a build, and the same rights.
func (x Index) Duplicates(ctx context.Context) iter.Seq2[*api.Duplicate, error] {
	return func(yield func(*api.Duplicate, error) bool) {
		wanted := true
		err := x.withEntries(ctx, func(source Index) error {
			return source.scanDuplicates(ctx, func(d *api.Duplicate) bool {
				wanted = yield(d, nil)
				return wanted
			})
		})
		if err != nil && wanted {
			yield(nil, err)
		}
	}
}

// withEntries calls read with the index, or with a temporary twin if its build has failed.
func (x Index) withEntries(ctx context.Context, read func(Index) error) (err error) {
	status, err := x.Status(ctx)
	if err != nil {
		return err
	}
	if status.Index.State != api.Index_FAILED || len(status.Index.Duplicates) == 0 {
		return read(x)
	}
	twin := x.table.Index(x.name[:min(len(x.name), schema.MaxNameBytes-len(twinSuffix))] + twinSuffix)
	create := &api.CreateIndex{Name: twin.fullName(), Definition: status.Index.Definition.CloneVT()}
	def := create.Definition
	def.Unique, def.Include, def.IncludeAll = false, nil, false
	change := &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}, SkipSample: true}
	if _, err := x.table.client.Alter(ctx, change); err != nil {
		return err
	}
	defer func() {
		if dropErr := twin.Drop(context.WithoutCancel(ctx)); err == nil {
			err = dropErr
		}
	}()
	if err := twin.AwaitReady(ctx, nil); err != nil {
		return err
	}
	return read(twin)
}

// scanDuplicates joins the parts of a value that the end of a page has divided.
func (x Index) scanDuplicates(ctx context.Context, visit func(*api.Duplicate) bool) error {
	var held *api.Duplicate
	for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
		req := &api.ScanRequest{Table: x.table.name, Index: x.name, Duplicates: true, Limit: schema.MaxLimit, Cursor: cursor}
		page, err := nextPage(ctx, len(cursor) > 0, func() (*api.ScanReply, error) { return x.table.client.Scan(ctx, req) })
		if err != nil {
			return err
		}
		for _, d := range page.Duplicates {
			if string(held.GetMatch()) == string(d.Match) && len(held.Keys) < schema.MaxLimit {
				d.Keys = append(held.Keys, d.Keys...)
			} else if held != nil && !visit(held) {
				return nil
			}
			held = d
		}
		cursor = page.Cursor
	}
	if held != nil {
		visit(held)
	}
	return nil
}
