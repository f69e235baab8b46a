package httpapi

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/describe"
	"github.com/ledgerline/ledgerline/internal/topology"
)

func (s server) status(ctx context.Context, _ target, _ common) (describe.Status, error) {
	// Only names are taken from the catalog, so this node's copy will do.
	whole, err := s.backend.Catalog(ctx, &api.CatalogRequest{})
	if err != nil {
		return describe.Status{}, err
	}
	view := new(topology.View).Apply(whole)
	status, err := s.backend.Status(ctx)
	if err != nil {
		return describe.Status{}, err
	}
	return describe.NewStatus(view, status), nil
}
