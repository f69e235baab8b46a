package frontend

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

type memoryNotes map[string]bool

func (n memoryNotes) Add(name string) error { n[name] = true; return nil }
func (n memoryNotes) Remove(name string)    { delete(n, name) }
func (n memoryNotes) Has(name string) bool  { return n[name] }

func TestARevocationIsNotedThoughItsNodeCrashes(t *testing.T) {
	key := &api.APIKey{Id: 1, Name: "shop", Hash: []byte("hash")}
	with, without := new(topology.View).Apply(&api.Delta{Version: 1, ApiKeys: []*api.APIKey{key}}), new(topology.View)
	for name, c := range map[string]struct {
		after   *topology.View
		err     error
		revoked bool
	}{
		"a crash":            {revoked: true},
		"a success":          {after: without, revoked: true},
		"an unknown outcome": {with, api.Errorf(api.Error_OUTCOME_UNKNOWN, "no answer"), true},
		"a refusal":          {with, api.Errorf(api.Error_INVALID, "too old"), false},
		"a late retry":       {after: with},
	} {
		s := new(Server)
		s.RevokedKeys = memoryNotes{}
		s.noteRevocation(with, "shop")(with, api.Errorf(api.Error_OVERLOADED, "the first try is refused"))
		if end := s.noteRevocation(with, "shop"); c.after != nil {
			end(c.after, c.err)
		}
		if got := s.mayHaveRevoked(with, key); got != c.revoked {
			t.Errorf("after %s the key counts as revoked: %t", name, got)
		}
	}
}
