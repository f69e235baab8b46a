package backup_test

import (
	"errors"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
)

// After lost writes a unique index is ready beside values that have two owners. Here a backup is edited to say the same.
func TestAStandbyFollowsAUniqueIndexThatServesBesideDuplicates(t *testing.T) {
	for name, followsFirst := range map[string]bool{"as it restores the table": false, "as it builds the index": true} {
		t.Run(name, func(t *testing.T) {
			p := smallPair(t)
			users := p.Table("users")
			p.check(users.Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 1}))
			for id, email := range []string{"shared", "shared", "own"} {
				p.put("users", account{id, email, ""})
			}
			if p.cut(); followsFirst {
				stop := p.follow(p.place, backup.FollowOptions{})
				p.catchUp()
				p.check(stop())
			}
			m, err := archive.Load(t.Context(), p.place)
			p.check(err)
			emails := m.Copies[0].SchemaAt(m.ThroughUs).Indexes[0]
			for _, c := range m.Copies {
				if d := c.Schemas[len(c.Schemas)-1].Table; c.Table == "users" {
					d.Indexes = []*api.Index{emails}
				}
			}
			p.check(m.Save(t.Context(), p.place))

			stop := p.follow(p.place, backup.FollowOptions{})
			p.warned("some records share a value")
			_, err = p.promote(backup.PromoteOptions{})
			p.check(err)
			_ = stop() // It may have been taken over by now.
			p.standby.has("accounts", p.read("accounts"))
			if got := p.standby.read("users"); len(got) != 3 {
				t.Errorf("the standby has %v", got)
			}
			for _, email := range []string{"shared", "own"} {
				if _, err = p.standby.Table("users").Put(t.Context(), account{9, email, ""}); !errors.Is(err, client.ErrDuplicate) {
					t.Errorf("another owner of %q got %v", email, err)
				}
			}
			p.standby.put("users", account{9, "new", ""})
		})
	}
}
