package rules_test

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/test/outside/history"
	"github.com/ledgerline/ledgerline/test/outside/rules"
)

type (
	record  = history.Record
	records = []history.Record
)

var (
	ann     = record{Key: history.Key{Owner: "a", ID: 1}, Stamp: 1, N: 5, Email: "e", Team: "red"}
	annPlus = record{Key: ann.Key, Stamp: 2, N: 7, Email: "e", Team: "red"}
	bob     = record{Key: history.Key{Owner: "a", ID: 2}, Stamp: 3, N: 1, Team: "red"}
	lease   = record{Key: history.Key{Owner: "b"}, Stamp: 4, Until: 50}
	ghost   = record{Key: bob.Key, Stamp: 20}
	counter = record{Key: history.Key{Owner: history.Shared}, Stamp: 5, N: 1}
)

// story is a small, right history, whose calls have names so that a test can spoil one.
type story map[string]*history.Call

func at(c *history.Call, sent, done history.Time) *history.Call {
	c.Sent, c.Done = sent*history.Second, done*history.Second
	return c
}

func write(sent history.Time, op history.Op, args record, outcome string, old record) *history.Call {
	return at(&history.Call{Write: &history.Write{Op: op, Args: args, Outcome: outcome, Old: old}}, sent, sent+1)
}

func read(kind string, scope history.Scope, rows ...record) *history.Call {
	return at(&history.Call{Read: &history.Read{Kind: kind, Scope: scope, Rows: rows}}, 20, 21)
}

func newStory() story {
	var none record
	owner, team := history.Scope{Owner: "a"}, history.Scope{Team: "red"}
	s := story{
		"put":       write(1, history.Put, ann, history.OK, none),
		"add":       write(3, history.Add, record{Key: ann.Key, Stamp: 2, N: 2}, history.OK, ann),
		"bob":       write(5, history.Put, bob, history.OK, none),
		"duplicate": write(7, history.Move, record{Key: bob.Key, Stamp: 10, Email: "e"}, history.Duplicate, none),
		"refused":   write(9, history.Delete, record{Key: ann.Key, Stamp: 11}, history.ConditionFailed, none),
		"lease":     write(40, history.Put, lease, history.OK, none),
		"renew":     write(51, history.Renew, record{Key: lease.Key, Stamp: 12}, history.NotFound, none),
		"first":     write(70, history.Add, counter, history.OK, none),
		"second":    write(72, history.Add, record{Key: counter.Key, Stamp: 6, N: 1}, history.OK, counter),
		"get":       read(history.Get, history.Scope{Keys: []history.Key{ann.Key}}, annPlus),
		"partition": read(history.Partition, owner, annPlus, bob),
		"local":     read(history.Local, owner, bob, annPlus),
		"login":     read(history.Login, history.Scope{Email: "e"}, annPlus),
		"global":    read(history.Global, team, annPlus),
		"scan":      read(history.Scan, history.Scope{}, bob, annPlus),
		"count":     read(history.Scan, team),
		"audit":     at(read(history.Audit, history.Scope{}, bob, annPlus), 60, 61),
		"restore":   at(read(history.Restore, history.Scope{}, ann), 2, 11),
		"feed": at(&history.Call{Page: &history.Page{CaughtUp: true, Changes: []history.Change{
			{Key: ann.Key, Record: ann, Time: 1},
			{Key: ann.Key, Record: annPlus, Old: ann, Time: 2},
			{Key: bob.Key, Record: bob, Time: 3},
			{Key: lease.Key, Record: lease, Time: 4},
			{Key: lease.Key, Old: lease, Time: 5},
		}}}, 60, 61),
	}
	s["refused"].Write.Below = 7
	s["global"].Read.Lag = 16 * history.Second
	s["count"].Read.Count = new(2)
	s["retry"] = &history.Call{Retry: new(*s["add"].Write)}
	s["loss"] = at(&history.Call{Loss: true}, 12, 16)
	s["lost"] = write(13, history.Put, ghost, history.OK, bob)
	s["lost token"] = &history.Call{LostToken: "invalid"}
	return s
}

// broken saves the story, judges what it loads, and returns the rules that break.
func (s story) broken(t *testing.T) []string {
	var log history.Log
	for _, c := range slices.SortedFunc(maps.Values(s), func(a, b *history.Call) int { return int(a.Done - b.Done) }) {
		log.Add(*c)
	}
	path := filepath.Join(t.TempDir(), "history")
	if err := log.Save(path); err != nil {
		t.Fatal(err)
	}
	calls, err := history.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, b := range rules.Judge(calls).Breaches {
		t.Log(b.Rule, b.Detail)
		names = append(names, b.Rule)
	}
	return names
}

func TestARightHistoryBreaksNoOutsideRule(t *testing.T) {
	if broken := newStory().broken(t); broken != nil {
		t.Errorf("it breaks %v", broken)
	}
}

func TestEachOutsideRuleCanFail(t *testing.T) {
	for _, c := range []struct {
		rule, when string
		spoil      func(s story)
	}{
		{"once", "a write is lost", func(s story) { s["add"].Write.Old = record{} }},
		{"once", "an increment counts twice", func(s story) { s["second"].Write.Old.N = 2 }},
		{"once", "an increment sees a later one", func(s story) { at(s["second"], 65, 66) }},
		{"retry", "a retry is made again", func(s story) { s["retry"].Retry.Old = annPlus }},
		{"conditions", "a true one fails", func(s story) { s["refused"].Write.Below = 8 }},
		{"conditions", "a false one passes", func(s story) { s["add"].Write.Below = 5 }},
		{"conditions", "a record is not found", func(s story) { s["refused"].Write.Outcome = history.NotFound }},
		{"unique", "an email has two owners", func(s story) { s["bob"].Write.Args.Email = "e" }},
		{"duplicate", "a free email is refused", func(s story) { s["duplicate"].Write.Args.Email = "f" }},
		{"expiry", "it is early", func(s story) { at(s["renew"], 48, 49) }},
		{"expiry", "it never comes", func(s story) { s["audit"].Read.Rows = records{bob, annPlus, lease} }},
		{"global", "a scan lacks a record that moves between teams", func(s story) {
			s["move"] = write(20, history.Put, record{Key: ann.Key, Stamp: 30, Team: "blue"}, history.OK, annPlus)
			s["global"] = read(history.Global, history.Scope{AnyTeam: true}, bob)
		}},
		{"count", "the pages of a local index count a moving record twice", func(s story) {
			s["move"] = write(20, history.Add, record{Key: ann.Key, Stamp: 30, N: 1}, history.OK, annPlus)
			*s["count"].Read = history.Read{Kind: history.Local, Scope: history.Scope{Owner: "a"}, Pages: 2, Count: new(3)}
		}},
		{"get", "it is stale", func(s story) { s["get"].Read.Rows = records{ann} }},
		{"get", "it goes back behind another read", func(s story) {
			delete(s, "lost")
			delete(s, "loss")
			at(s["add"], 3, 30)
			at(s["get"], 22, 23).Read.Rows = records{ann}
		}},
		{"partition", "a row lacks", func(s story) { s["partition"].Read.Rows = records{bob} }},
		{"local", "a row is stale", func(s story) { s["local"].Read.Rows = records{bob, ann} }},
		{"login", "it is denied", func(s story) { s["login"].Read.Rows = nil }},
		{"global", "the lag is understated", func(s story) { s["global"].Read.Lag = history.Second }},
		{"global", "a token is ignored", func(s story) { s["global"].Read.Tokens = []history.Key{bob.Key} }},
		{"global", "a row does not match", func(s story) { s["global"].Read.Scope.Team = "blue" }},
		{"scan", "a row lacks", func(s story) { s["scan"].Read.Rows = records{bob} }},
		{"scan", "a row is from the future", func(s story) { s["scan"].Read.Rows = records{bob, annPlus, lease} }},
		{"order", "a row comes twice", func(s story) { s["scan"].Read.Rows = records{bob, annPlus, bob} }},
		{"order", "rows are swapped", func(s story) { slices.Reverse(s["local"].Read.Rows) }},
		{"count", "it is low", func(s story) { *s["count"].Read.Count = 1 }},
		{"count", "it is high", func(s story) { *s["count"].Read.Count = 3 }},
		{"audit", "a record is lost", func(s story) { s["audit"].Read.Rows = records{bob} }},
		{"restore", "it lacks an earlier write", func(s story) { at(s["restore"], 10, 11) }},
		{"cut", "it has only the later of two writes", func(s story) { s["restore"].Read.Rows = records{ann, bob} }},
		{"cut", "two tables are of different instants", func(s story) {
			s["other put"] = write(5, history.Put, bob, history.OK, record{})
			s["other restore"] = at(read(history.Restore, history.Scope{}, bob), 2, 11)
			s["other put"].Table, s["other restore"].Table = "other", "other"
		}},
		{"feed", "it has a gap", func(s story) { s["feed"].Page.Changes = s["feed"].Page.Changes[1:] }},
		{"feed", "it repeats", func(s story) { s["feed"].Page.Changes[2] = s["feed"].Page.Changes[1] }},
		{"feed", "an old record is wrong", func(s story) { s["feed"].Page.Changes[1].Old.N++ }},
		{"caught-up", "an expiry lacks", func(s story) { s["feed"].Page.Changes = s["feed"].Page.Changes[:4] }},
		{"caught-up", "a snapshot lacks a record", func(s story) {
			s["feed"].Page.Snapshot, s["feed"].Page.Changes = true, s["feed"].Page.Changes[2:]
		}},
		{"lost", "a lost write's token passes", func(s story) { s["lost token"].LostToken = history.OK }},
		{"lost", "a consumer of a lost write is not told", func(s story) {
			s["feed"].Page.Changes[3] = history.Change{Key: ghost.Key, Record: ghost}
		}},
		{"scan", "a lost write comes back", func(s story) { s["scan"].Read.Rows = records{ghost, annPlus} }},
		{"errors", "a sound write is invalid", func(s story) { s["refused"].Write.Outcome = "invalid" }},
		{"heals", "a write stays in doubt", func(s story) { s["second"].Write.Outcome = history.Unknown }},
		{"alive", "a node ends", func(s story) { s["end"] = &history.Call{Breach: &history.Breach{Rule: "alive"}} }},
	} {
		t.Run(c.rule+" when "+c.when, func(t *testing.T) {
			s := newStory()
			c.spoil(s)
			if broken := s.broken(t); !slices.Contains(broken, c.rule) {
				t.Errorf("it breaks only %v", broken)
			}
		})
	}
}
