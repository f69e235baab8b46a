package durability

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// Two nodes are restored to when the third had been given up. It was filled again since, and has all that they forget.
func TestAMajorityIsRestoredToBeforeANodeWasFilled(t *testing.T) {
	for name, returnsLate := range map[string]bool{"which is running": false, "which returns late": true} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, 3, 100)
			l.Kill(c)
			l.mustGiveUp(a, "n3")
			l.awaitStatus(func(status *api.StatusReply) error {
				if slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool { return len(s.Shard.Members) != 2 }) {
					return errors.New("some shard still lists n3")
				}
				return nil
			})
			l.kill(a, b)
			kept, restoreA, restoreB := l.acknowledged(), l.backUp(a), l.backUp(b)
			l.restart(a, b, c)
			l.awaitStatus(healthy)
			must(t, l.client.Table("later").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1}))
			l.awaitStatus(healthy)
			l.PowerOff(a) // Every later write needs c.
			l.write(30)
			l.PowerOff(b)
			restoreA()
			restoreB()

			setAside := 0
			if returnsLate {
				l.Kill(c)
				l.restart(a, b)
				l.acked, setAside = kept, 1
				l.write(30)
				l.restart(c)
			} else {
				l.restart(a, b)
			}
			l.write(30)
			l.recovers(b)
			if stores, _ := filepath.Glob(filepath.Join(l.Nodes()[c].Dir, "replaced-*", "data")); len(stores) != setAside {
				t.Errorf("%d stores are set aside, want %d", len(stores), setAside)
			}
			// The client's copy of the catalog was from the lost branch.
			eventually(t, func() error {
				catalog, err := l.client.Catalog(t.Context())
				if err == nil && len(catalog.Tables) != 2-setAside {
					return fmt.Errorf("the client knows of %d tables", len(catalog.Tables))
				}
				return err
			})
		})
	}
}
