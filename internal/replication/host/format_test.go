package host

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAReplicaRefusesANewFieldUnlessItsCallerMayKnowOfANewerFormat(t *testing.T) {
	s := newSite(t)
	s.cfg.View = s.cfg.View.Apply(&api.Delta{Since: 1, Version: 2, Format: version.Format5})
	s.restart()
	for catalogVersion, want := range map[uint64]api.Error_Code{2: api.Error_INVALID, 3: api.Error_NOT_LEADER} {
		var got *api.Error
		query := &wire.Request_Query{Query: &api.QueryRequest{Inexact: true}}
		s.Submit(ownShard, &wire.Request{CatalogVersion: catalogVersion, Op: query}, nil, func(r *wire.Reply) { got = r.Error })
		if s.settle(); got.GetCode() != want {
			t.Errorf("a caller with version %d of the catalog got %v, want %v", catalogVersion, got, want)
		}
	}
}
