package upgrade

import (
	"errors"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// These calls have no new field by which the gate would know them.
func TestCallsThatLoadsMadePossibleNameTheUpgrade(t *testing.T) {
	t.Parallel()
	c := startFleet(t, oldRelease(t, uint32(version.Format5)), local.Config{Nodes: 1}).client
	must(t, c.Table("orders").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1}))
	catalog, err := c.Catalog(t.Context())
	must(t, err)
	_, noToken := c.RenewToken(t.Context(), catalog.Tables[0].Id) // A consistent scan begins with this.
	noTable := c.Table("bulk").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1, Offline: true})
	for _, err := range []error{noToken, noTable} {
		if refusal, _ := errors.AsType[*api.Error](err); refusal.GetReason() != api.Error_NEEDS_UPGRADE {
			t.Errorf("got %v", err)
		}
	}
}
