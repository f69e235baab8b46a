package rules_test

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

func TestOutsideWalksAreExactAndFailOnlyForACause(t *testing.T) {
	refused := func(s story, since history.Time) {
		s["local"].Read.Refused = &history.Refusal{Since: since * history.Second, At: 21 * history.Second}
	}
	// Ann's record moves at 3 s.
	twice := func(s story) {
		s["local"].Sent, s["local"].Read.Pages, s["local"].Read.Rows = 2*history.Second+1, 2, records{bob, ann, annPlus}
	}
	for name, c := range map[string]struct {
		spoil  func(story)
		breaks []string
	}{
		"a refusal with no move":     {func(s story) { refused(s, 20) }, []string{"cursor"}},
		"a refusal after a move":     {func(s story) { refused(s, 2) }, nil},
		"a refusal beside a split":   {func(s story) { refused(s, 20); s["split"] = at(&history.Call{Resharded: true}, 19, 22) }, nil},
		"a moved row is there twice": {twice, []string{"order"}},
		"so it is after a refusal":   {func(s story) { twice(s); refused(s, 2) }, nil},
	} {
		s := newStory()
		delete(s, "loss")
		delete(s, "lost")
		if c.spoil(s); !slices.Equal(s.broken(t), c.breaks) {
			t.Errorf("%s: it breaks %v, want %v", name, s.broken(t), c.breaks)
		}
	}
}
