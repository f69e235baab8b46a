package httpapi

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

func (s server) status(ctx context.Context, _ target, _ common) (describe.Status, error) {
	view, _ := s.view(ctx) // only for names; the status says if the catalog is down
	status, err := s.backend.Status(ctx, &api.StatusRequest{})
	if err != nil {
		return describe.Status{}, err
	}
	return describe.NewStatus(view, status), nil
}
