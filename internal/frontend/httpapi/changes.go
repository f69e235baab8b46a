package httpapi

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

type changesBody struct {
	common
	Cursor   string  `json:"cursor"`
	Start    *string `json:"start"`
	Segment  uint32  `json:"segment"`
	Segments uint32  `json:"segments"`
	Limit    uint32  `json:"limit"`
	WaitMS   uint32  `json:"wait_ms"`
	Consumer string  `json:"consumer"`
}

func (b changesBody) dwell() time.Duration { return time.Duration(b.WaitMS) * time.Millisecond }

func (s server) changes(ctx context.Context, t target, b changesBody) (_ describe.Changes, err error) {
	req := &api.ChangesRequest{
		Table: t.table, Cursor: b.Cursor, Segment: b.Segment, Segments: b.Segments, Limit: b.Limit, WaitMs: b.WaitMS, Consumer: b.Consumer,
	}
	if b.Start != nil {
		if req.Start, err = changefeed.ParseStart(*b.Start); err != nil {
			return describe.Changes{}, err
		}
	}
	page, err := s.backend.Changes(ctx, req)
	return describe.NewChanges(page), err
}

type retentionBody struct {
	change
	describe.Retention
}

func (s server) keepChanges(ctx context.Context, t target, b retentionBody) (done, error) {
	return s.alter(ctx, b.change, &api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: &api.SetChanges{Table: t.table, Retention: b.API()}}})
}

func (s server) dropChanges(ctx context.Context, t target, b change) (done, error) {
	return s.alter(ctx, b, &api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: &api.SetChanges{Table: t.table}}})
}
