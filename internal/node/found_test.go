package node

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestWhoFounds(t *testing.T) {
	blank := func(name string, store uint64, founders ...string) answer {
		return answer{Identity: &wire.Identity{Node: &api.Node{Name: name, Store: store}, Run: 100 + store, Founders: founders}}
	}
	self := blank("n2", 2)
	for want, answers := range map[string][]answer{
		"":                    {blank("n10", 10), self, blank("n3", 3)},
		"n1 has yet to found": {self, blank("n1", 1)},
		"n3 has yet to found": {blank("n3", 3)},
		"does not answer":     {self, {err: errors.New("refused")}},
		"has other --peers":   {self, blank("n3", 3, "elsewhere:7100")},
		`are both named "n2"`: {self, blank("n2", 3)},
	} {
		founders, runs, err := foundersOf(self.Identity, answers)
		switch {
		case want != "":
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		case err != nil || len(founders) != 3 || founders[0] != self.Node || founders[2].Name != "n10" || runs[2] != 110:
			t.Errorf("got founders %v, runs %v, error %v", founders, runs, err)
		}
	}
}
