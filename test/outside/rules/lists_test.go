package rules_test

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

var (
	kim     = record{Key: ann.Key, Stamp: 1, Email: "e f e", Team: "red blue"}
	kimPlus = record{Key: ann.Key, Stamp: 2, N: 1, Email: kim.Email, Team: kim.Team}
	kimLess = record{Key: ann.Key, Stamp: 5, Email: "e", Team: "red"}
	lou     = record{Key: bob.Key, Stamp: 3, Email: "ef g", Team: "blue"}
	louMore = record{Key: bob.Key, Stamp: 6, Email: "g f", Team: "blue"}
)

// newStoryOfLists has records with several emails and teams, and an import.
func newStoryOfLists() story {
	blue := history.Scope{Team: "blue"}
	first, last := record{Key: bob.Key, Stamp: 2}, record{Key: bob.Key, Stamp: 3}
	s := story{
		"kim":       write(1, history.Put, kim, history.OK, record{}),
		"add":       write(3, history.Add, record{Key: kim.Key, Stamp: 2, N: 1}, history.OK, kim),
		"lou":       write(5, history.Put, lou, history.OK, record{}),
		"duplicate": write(7, history.Put, record{Key: lou.Key, Stamp: 4, Email: "h f"}, history.Duplicate, record{}),
		"login":     read(history.Login, history.Scope{Email: "f"}, kimPlus),
		"backward":  read(history.Global, blue, kimPlus, lou),
		"trailing":  read(history.Global, blue, kim),
		"listing":   read(history.Global, blue, record{Key: kim.Key, Team: "blue"}, record{Key: lou.Key, Team: "blue"}),
		"restore":   read(history.Restore, history.Scope{}, kimPlus, lou),
		"give":      write(30, history.Put, kimLess, history.OK, kimPlus),
		"take":      write(30, history.Put, louMore, history.OK, lou),
		"meanwhile": at(read(history.Login, history.Scope{Email: "f"}, louMore), 30, 31),
		"import": {Import: &history.Import{
			Lines: records{ann, first, last, {Key: lease.Key, Stamp: 4, Email: ann.Email}},
			Puts:  records{ann, first, last}, Rows: records{ann, last}, Indexed: records{ann, last},
		}},
	}
	s["give"].Write.Txn, s["take"].Write.Txn = "move", "move"
	s["backward"].Read.Backward, s["listing"].Read.Partial = true, true
	s["trailing"].Read.Partial, s["trailing"].Read.Lag = true, 17*history.Second
	hot := record{Key: counter.Key, Stamp: 7, N: 1, Team: "green"}
	s["first"] = write(50, history.Add, hot, history.OK, record{})
	s["second"] = write(52, history.Add, record{Key: hot.Key, Stamp: 8, N: 1}, history.OK, hot)
	s["overtaken"] = at(&history.Call{Read: &history.Read{
		Kind: history.Global, Scope: history.Scope{Team: hot.Team}, Rows: records{hot}, Partial: true,
		Lag: 5 * history.Second, Tokens: []history.Key{hot.Key}, TokenStamp: hot.Stamp,
	}}, 54, 55)
	return s
}

func TestRightListsAndImportsBreakNoOutsideRule(t *testing.T) {
	if broken := newStoryOfLists().broken(t); broken != nil {
		t.Errorf("they break %v", broken)
	}
}

func TestEachOutsideRuleOfListsAndImportsCanFail(t *testing.T) {
	for _, c := range []struct {
		rule, when string
		spoil      func(s story)
	}{
		{"unique", "two lists share an element", func(s story) { s["lou"].Write.Args.Email = "g f" }},
		{"unique", "two restored lists do", func(s story) { s["restore"].Read.Rows[1] = louMore }},
		{"duplicate", "a list only repeats itself", func(s story) { s["duplicate"].Write.Args.Email = "h h" }},
		{"login", "a second element is denied", func(s story) { s["login"].Read.Rows = nil }},
		{"swap", "a moving element has no owner", func(s story) { s["meanwhile"].Read.Rows = nil }},
		{"global", "a removed element matches", func(s story) { at(s["listing"], 40, 41) }},
		{"global", "a duplicate is not listed", func(s story) { s["listing"].Read.Rows = s["listing"].Read.Rows[1:] }},
		{"global", "going back skips a row", func(s story) { s["backward"].Read.Rows = records{lou} }},
		{"order", "going back reverses rows", func(s story) { slices.Reverse(s["backward"].Read.Rows) }},
		{"included", "it is older than the lag", func(s story) { s["trailing"].Read.Lag = 15 * history.Second }},
		{"included", "it is older than a token", func(s story) { s["trailing"].Read.Tokens = []history.Key{kim.Key} }},
		{"included", "a counter is older than its token", func(s story) { s["overtaken"].Read.TokenStamp++ }},
		{"import", "a line is put twice", func(s story) { s["import"].Import.Puts[1] = ann }},
		{"import", "a line is lost", func(s story) { s["import"].Import.Rows = records{ann} }},
		{"import", "the feed lacks a line", func(s story) { s["import"].Import.Puts = records{ann} }},
		{"import", "a key's first wins", func(s story) { s["import"].Import.Rows[1] = s["import"].Import.Lines[1] }},
		{"import", "an email's last wins", func(s story) { s["import"].Import.Rows[0] = s["import"].Import.Lines[3] }},
		{"build", "a row lacks", func(s story) { s["import"].Import.Indexed = records{ann} }},
		{"build", "a row is stale", func(s story) { s["import"].Import.Indexed[1].Stamp-- }},
	} {
		t.Run(c.rule+" when "+c.when, func(t *testing.T) {
			s := newStoryOfLists()
			c.spoil(s)
			if broken := s.broken(t); !slices.Contains(broken, c.rule) {
				t.Errorf("it breaks only %v", broken)
			}
		})
	}
}
