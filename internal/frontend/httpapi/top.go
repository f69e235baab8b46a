package httpapi

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

type topBody struct {
	common
	By    string `json:"by"`
	Table string `json:"table"`
	Limit uint32 `json:"limit"`
}

func (s server) top(ctx context.Context, _ target, body topBody) (describe.Top, error) {
	by, known := describe.TopBy[body.By]
	if !known {
		return describe.Top{}, invalid(`"by" must be "caller", "key" or "value"`)
	}
	reply, err := s.backend.Top(ctx, &api.TopRequest{By: by, Table: body.Table, Limit: body.Limit})
	return describe.NewTop(reply), err
}
