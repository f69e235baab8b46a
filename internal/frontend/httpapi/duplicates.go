package httpapi

import (
	"context"
	"encoding/base64"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

type duplicatesBody struct {
	common
	Limit  uint32 `json:"limit"`
	Cursor string `json:"cursor"`
}

type duplicatesReply struct {
	Duplicates []describe.Duplicate `json:"duplicates"`
	Cursor     string               `json:"cursor,omitzero"`
	LagMS      *uint32              `json:"lag_ms"`
}

func (s server) duplicates(ctx context.Context, t target, b duplicatesBody) (duplicatesReply, error) {
	cursor, err := scanCursor(b.Cursor)
	if err != nil {
		return duplicatesReply{}, err
	}
	req := &api.ScanRequest{Table: t.table, Index: t.index, Duplicates: true, Limit: b.Limit, Cursor: cursor}
	reply, err := s.backend.Scan(ctx, req)
	if err != nil {
		return duplicatesReply{}, err
	}
	next := base64.RawURLEncoding.EncodeToString(reply.Cursor)
	return duplicatesReply{describe.NewDuplicates(reply.Duplicates...), next, reply.LagMs}, nil
}
