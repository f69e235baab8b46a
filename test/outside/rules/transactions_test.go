package rules_test

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

var (
	cat        = record{Key: history.Key{Owner: "c"}, Stamp: 1, Email: "x", Team: "red"}
	dan        = record{Key: history.Key{Owner: "d"}, Stamp: 2, Email: "y", Team: "red"}
	catSwapped = record{Key: cat.Key, Stamp: 3, Email: "y", Team: "blue"}
	danSwapped = record{Key: dan.Key, Stamp: 4, Email: "x", Team: "blue"}
	receipt    = record{Key: history.Key{Owner: "r"}, Stamp: 6}
	tally      = record{Key: history.Key{Owner: history.Shared, ID: 1}, Stamp: 7, N: 1}
)

// part is a part of a transaction that is under way from second 10 to second 30.
func part(txn string, op history.Op, args, old record) *history.Call {
	c := at(write(0, op, args, history.OK, old), 10, 30)
	c.Write.Txn = txn
	return c
}

func get(sent history.Time, key history.Key, rows ...record) *history.Call {
	return at(read(history.Get, history.Scope{Keys: []history.Key{key}}, rows...), sent, sent+1)
}

// newSwapStory has a transaction that swaps two emails and puts a receipt in another table, and one that increments
// a counter provided that another is unchanged. The reads overlap both.
func newSwapStory() story {
	var none record
	both := history.Scope{Keys: []history.Key{cat.Key, dan.Key}}
	s := story{
		"cat":         write(1, history.Put, cat, history.OK, none),
		"dan":         write(1, history.Put, dan, history.OK, none),
		"counter":     write(1, history.Add, counter, history.OK, none),
		"tally":       write(1, history.Add, tally, history.OK, none),
		"swap cat":    part("swap", history.Move, catSwapped, cat),
		"swap dan":    part("swap", history.Move, danSwapped, dan),
		"receipt":     part("swap", history.Put, receipt, none),
		"increment":   part("decide", history.Add, record{Key: counter.Key, Stamp: 8, N: 1}, counter),
		"check":       part("decide", history.Check, record{Key: tally.Key, Stamp: 9}, tally),
		"too late":    write(20, history.Add, record{Key: counter.Key, Stamp: 10, N: 1}, history.ConditionFailed, none),
		"get cat":     get(18, cat.Key, catSwapped),
		"get receipt": get(22, receipt.Key, receipt),
		"snapshot":    at(read(history.Snapshot, both, cat, dan), 12, 21),
		"login":       at(read(history.Login, history.Scope{Email: "x"}, danSwapped), 14, 15),
		"global":      at(read(history.Global, history.Scope{Team: "blue"}, catSwapped), 40, 41),
		"restore":     read(history.Restore, history.Scope{}, catSwapped, danSwapped, counter, tally),

		"restore receipt": read(history.Restore, history.Scope{}, receipt),
		"feed": at(&history.Call{Page: &history.Page{Snapshot: true, Changes: []history.Change{
			{Key: cat.Key, Record: catSwapped, Old: cat, Time: 15, Txn: "swap"},
		}}}, 40, 41),
		"feed receipt": at(&history.Call{Page: &history.Page{Changes: []history.Change{
			{Key: receipt.Key, Record: receipt, Time: 15, Txn: "swap"},
		}}}, 40, 41),
		"served": {Served: history.OK},
	}
	for _, name := range []string{"receipt", "get receipt", "restore receipt", "feed receipt"} {
		s[name].Table = "other"
	}
	s["check"].Write.Below, s["too late"].Write.Below = 2, 2
	s["snapshot"].Read.Txn = "snapshot"
	at(s["restore"], 12, 13)
	at(s["restore receipt"], 12, 13)
	s["global"].Read.Lag = 30 * history.Second
	return s
}

// refuseSwap has the swap refused for Cat's email, and leaves the reads as they are.
func refuseSwap(s story) {
	s["swap cat"].Write.Outcome = history.Duplicate
	s["swap dan"].Write.Outcome, s["receipt"].Write.Outcome = history.Cancelled, history.Cancelled
}

func TestRightTransactionsBreakNoOutsideRule(t *testing.T) {
	if broken := newSwapStory().broken(t); broken != nil {
		t.Errorf("they break %v", broken)
	}
}

func TestEachOutsideRuleForTransactionsCanFail(t *testing.T) {
	for _, c := range []struct {
		rule, when string
		spoil      func(s story)
	}{
		{"serial", "a get lacks a part after another has shown one", func(s story) { s["get receipt"].Read.Rows = nil }},
		{"serial", "a transactional get has half", func(s story) { s["snapshot"].Read.Rows[1] = danSwapped }},
		{"serial", "two transactions ignore each other's checks", func(s story) {
			s["other increment"] = part("skew", history.Add, record{Key: tally.Key, Stamp: 11, N: 1}, tally)
			s["other check"] = part("skew", history.Check, record{Key: counter.Key, Stamp: 12}, counter)
		}},
		{"serial", "two transactions take two counters in opposite orders", func(s story) {
			first, second := record{Key: tally.Key, Stamp: 11, N: 1}, record{Key: counter.Key, Stamp: 12, N: 1}
			s["first"] = part("crossed", history.Add, first, tally)
			s["second"] = part("crossed", history.Add, second, record{Key: counter.Key, Stamp: 8, N: 2})
			first.N++
			s["check"] = part("decide", history.Add, record{Key: tally.Key, Stamp: 9, N: 1}, first)
		}},
		{"snapshot", "it is stale", func(s story) { at(s["snapshot"], 40, 41) }},
		{"conditions", "a check passes on a record that has changed", func(s story) {
			s["change"] = write(5, history.Add, record{Key: tally.Key, Stamp: 11, N: 1}, history.OK, tally)
		}},
		{"conditions", "a hot counter refuses too early", func(s story) { at(s["too late"], 5, 6) }},
		{"get", "a part of a refused transaction shows", refuseSwap},
		{"get", "a committed part is lost", func(s story) { at(s["get receipt"], 40, 41).Read.Rows = nil }},
		{"duplicate", "a swap is refused", refuseSwap},
		{"unique", "two parts take one email", func(s story) { s["swap dan"].Write.Args.Email = "y" }},
		{"swap", "a login finds nobody", func(s story) { s["login"].Read.Rows = nil }},
		{"swap", "a login finds both", func(s story) { s["login"].Read.Rows = records{cat, danSwapped} }},
		{"retry", "a committed transaction is refused later", func(s story) {
			s["retry"] = &history.Call{Retry: new(*s["swap dan"].Write)}
			s["retry"].Retry.Outcome = history.Cancelled
		}},
		{"global", "a table's token covers only one part", func(s story) {
			s["global"].Read.Tokens = []history.Key{cat.Key, dan.Key}
		}},
		{"commit-time", "two parts differ", func(s story) { s["feed"].Page.Changes[0].Time++ }},
		{"commit-time", "a change lacks its transaction", func(s story) { s["feed"].Page.Changes[0].Txn = "" }},
		{"whole", "a restore has half", func(s story) { s["restore"].Read.Rows[1] = dan }},
		{"whole", "one table of a restore lacks its part", func(s story) { s["restore receipt"].Read.Rows = nil }},
		{"serves", "a shard waits for a dead node", func(s story) { s["served"].Served = "unavailable" }},
	} {
		t.Run(c.rule+" when "+c.when, func(t *testing.T) {
			s := newSwapStory()
			c.spoil(s)
			if broken := s.broken(t); !slices.Contains(broken, c.rule) {
				t.Errorf("it breaks only %v", broken)
			}
		})
	}
}
