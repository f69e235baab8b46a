package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

func TestFeeds(t *testing.T) {
	type changes = []history.Change
	for want, spoil := range map[string]func(changes) changes{
		"":                    func(c changes) changes { return c },
		"is out of order":     func(c changes) changes { return append(c, c[1]) },
		"version 2 of":        func(c changes) changes { return c[1:] },
		"it lacks version 3":  func(c changes) changes { return c[:2] },
		"is wrong: version 3": func(c changes) changes { c[2].Record = user(2, "c"); return c },
		"no write made": func(c changes) changes {
			return append(c, history.Change{Key: rec{"id": int64(3)}, Record: user(3, "d"), Version: 9, TimeUs: 40})
		},
		"two owners at commit": func(c changes) changes { c[2].TimeUs = 15; return c },
	} {
		s := newScript()
		s.put(0, 1, user(1, "a")).ok(1)
		s.put(2, 3, user(1, "b")).ok(2)
		s.put(4, 5, user(2, "A")).ok(3)
		s.Feeds = []*history.Feed{{Table: "t", Ended: time.Second, Changes: spoil(changes{
			{Key: rec{"id": int64(1)}, Record: user(1, "a"), Version: 1, TimeUs: 10},
			{Key: rec{"id": int64(1)}, Record: user(1, "b"), Old: user(1, "a"), Version: 2, TimeUs: 20},
			{Key: rec{"id": int64(2)}, Record: user(2, "A"), Version: 3, TimeUs: 30},
		})}}
		found := History(&s.History, Options{}).Violations
		if caught := slices.ContainsFunc(found, func(v Violation) bool { return strings.Contains(v.Text, want) }); caught != (want != "") {
			t.Errorf("want %q, got %v", want, found)
		}
	}
}

func TestStreams(t *testing.T) {
	type changes = []history.Change
	for want, spoil := range map[string]func(changes) changes{
		"":                   func(c changes) changes { return c },
		"goes back in time":  func(c changes) changes { return changes{c[1], c[0], c[2]} },
		"it lacks version 4": func(c changes) changes { return c[:2] },
	} {
		s := newScript()
		s.put(0, 1, user(1, "a")).ok(1)
		s.put(2, 3, user(1, "a")).ok(2) // It changes nothing, so a stream leaves it out.
		s.put(4, 5, user(2, "b")).ok(3)
		s.put(6, 7, user(1, "c")).ok(4)
		s.Feeds = []*history.Feed{{Table: "t", Stream: true, Ended: time.Second, Changes: spoil(changes{
			{Key: rec{"id": int64(1)}, Record: user(1, "a"), Version: 1, TimeUs: 10},
			{Key: rec{"id": int64(2)}, Record: user(2, "b"), Version: 3, TimeUs: 20},
			{Key: rec{"id": int64(1)}, Record: user(1, "c"), Old: user(1, "a"), Version: 4, TimeUs: 30},
		})}}
		found := History(&s.History, Options{}).Violations
		isWanted := func(v Violation) bool { return strings.Contains(v.Text, want) }
		if slices.ContainsFunc(found, isWanted) != (want != "") {
			t.Errorf("want %q, got %v", want, found)
		}
	}
}
