package checker

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

func TestKeys(t *testing.T) {
	a, b := user(1, "a"), user(1, "b")
	judge(t, Options{}, []scenario{
		{"a read during a write sees either side", "", func(s *script) {
			s.put(0, 1, a).ok(1)
			s.put(2, 9, b).ok(5)
			s.get(3, 4, 1).row(a, 1)
			s.get(5, 6, 1).row(b, 5)
		}},
		{"a different write under a used id is refused", "", func(s *script) {
			s.put(0, 1, a).try(false).ok(1)
			s.put(2, 3, b).try(false).fails(history.Invalid)
		}},
		{"a different write under a used id passes for the first", P1, func(s *script) {
			s.put(0, 1, a).try(false).ok(1)
			s.put(2, 3, b).try(false).ok(1)
		}},
		{"a retry is taken for a different write", Contract, func(s *script) {
			s.put(0, 1, a).try(false).ok(1)
			s.put(2, 3, a).try(true).fails(history.Invalid)
		}},
		{"a read goes back", P1, func(s *script) {
			s.put(0, 1, a).ok(1)
			s.put(2, 9, b).ok(5)
			s.get(3, 4, 1).row(b, 5)
			s.get(5, 6, 1).row(a, 1)
		}},
		{"an acknowledged write is lost", P1, func(s *script) {
			s.put(0, 1, a).ok(1)
			s.get(2, 3, 1).fails(history.NotFound)
		}},
		{"a scan misses a record", P1, func(s *script) {
			s.put(0, 1, a).ok(1)
			s.scan(2, 3)
		}},
		{"a scan repeats a record", Paging, func(s *script) {
			s.put(0, 1, a).ok(1)
			s.scan(2, 3).row(a, 1).row(a, 1)
		}},
		{"versions fall across delete and re-create", P1, func(s *script) {
			s.put(0, 1, a).ok(4)
			s.delete(2, 3, 1).ok(5)
			s.put(4, 5, a).ok(1)
		}},
		{"two writes get one version", P1, func(s *script) {
			s.put(0, 5, a).ok(1)
			s.put(0, 5, b).ok(1)
		}},
		{"an update loses a field", P1, func(s *script) {
			s.put(0, 1, a).ok(1)
			s.update(2, 3, 1, rec{"x": "y"}).ok(2).row(rec{"id": int64(1), "x": "y"}, 2)
		}},
		{"two inserts both find the key absent", P1, func(s *script) {
			s.put(0, 5, a).ifAbsent().ok(1)
			s.put(0, 5, b).ifAbsent().ok(2)
		}},
		{"two writes both replace one version", P1, func(s *script) {
			s.put(0, 1, a).ok(1)
			s.put(2, 5, b).ifVersion(1).ok(2)
			s.delete(2, 5, 1).ifVersion(1).ok(3)
		}},
		{"a condition that holds fails", P1, func(s *script) {
			s.put(0, 1, a).ok(1)
			s.put(2, 3, b).ifVersion(1).fails(history.ConditionFailed)
		}},
		{"an unknown write takes effect late", "", func(s *script) {
			s.put(0, 1, a).unknown()
			s.get(2, 3, 1).fails(history.NotFound)
			s.get(8, 9, 1).row(a, 1)
		}},
		{"an unknown write shows only in a condition and an update", "", func(s *script) {
			s.put(0, 1, a).ok(1)
			s.put(2, 3, b).unknown()
			s.delete(4, 5, 1).ifVersion(1).fails(history.ConditionFailed)
			s.update(6, 7, 1, rec{"x": "y"}).ok(7).row(with(b, "x", "y"), 7)
		}},
		{"an unknown delete takes effect, and another never does", "", func(s *script) {
			s.put(0, 1, a).ok(1)
			s.delete(2, 3, 1).unknown()
			s.delete(2, 3, 1).unknown()
			s.put(4, 5, b).ifAbsent().ok(3)
			s.get(6, 7, 1).row(b, 3)
		}},
		{"an unknown write is seen, then undone", P1, func(s *script) {
			s.put(0, 1, a).unknown()
			s.get(2, 3, 1).row(a, 1)
			s.get(4, 5, 1).fails(history.NotFound)
		}},
		{"a refused write takes effect", P1, func(s *script) {
			s.put(0, 1, a).fails(history.Unavailable)
			s.get(2, 3, 1).row(a, 1)
		}},
		{"a retry reports its first try", "", func(s *script) {
			s.put(0, 1, a).try(false).unknown()
			s.put(2, 3, b).ok(2)
			s.put(4, 5, a).try(true).ok(1)
			s.get(6, 7, 1).row(b, 2)
		}},
		{"a retry takes effect again", P1, func(s *script) {
			s.put(0, 1, a).try(false).unknown()
			s.get(2, 3, 1).row(a, 1)
			s.put(4, 5, a).try(true).ok(2)
		}},
		{"a retry gets another version", P1, func(s *script) {
			s.put(0, 1, a).try(false).ok(1)
			s.put(4, 5, a).try(true).ok(2)
		}},
		{"a retry is refused, but its first try lands", P1, func(s *script) {
			s.put(0, 1, a).try(false).unknown()
			s.put(2, 3, a).try(true).fails(history.Overloaded)
			s.get(4, 5, 1).row(a, 1)
		}},
		{"a valid request is called invalid", Contract, func(s *script) { s.get(0, 1, 1).fails("invalid") }},
	})
}

func TestOwners(t *testing.T) {
	judge(t, Options{}, []scenario{
		{"one of two sign-ups wins", "", func(s *script) {
			s.put(0, 5, user(1, "a")).ok(1)
			s.put(0, 2, user(2, "A")).fails(history.Duplicate)
			s.login(6, 7, "A").row(user(1, "a"), 1)
		}},
		{"both win", P2, func(s *script) {
			s.put(0, 5, user(1, "a")).ok(1)
			s.put(0, 5, user(2, "A")).ok(1)
		}},
		{"both lose", P2, func(s *script) {
			s.put(0, 5, user(1, "a")).fails(history.Duplicate)
			s.put(0, 5, user(2, "a")).fails(history.Duplicate)
		}},
		{"a record collides with itself", P2, func(s *script) {
			s.put(0, 1, user(1, "a")).ok(1)
			s.put(2, 3, user(1, "a")).fails(history.Duplicate)
		}},
		{"a value is released and taken at once", "", func(s *script) {
			s.put(0, 1, user(1, "a")).ok(1)
			s.update(2, 9, 1, rec{"email": "b"}).ok(2).row(user(1, "b"), 2)
			s.put(3, 4, user(2, "a")).ok(1)
		}},
		{"a released value is still refused", P2, func(s *script) {
			s.put(0, 1, user(1, "a")).ok(1)
			s.delete(2, 3, 1).ok(2)
			s.put(4, 5, user(2, "a")).fails(history.Duplicate)
		}},
		{"a login misses the owner", P2, func(s *script) {
			s.put(0, 1, user(1, "a")).ok(1)
			s.login(2, 3, "a")
		}},
		{"a login misses an owner that a refusal has shown", P2, func(s *script) {
			s.put(0, 9, user(1, "a")).ok(1)
			s.put(1, 2, user(2, "a")).fails(history.Duplicate)
			s.login(3, 4, "a")
		}},
		{"a login returns a record without the value", P4, func(s *script) {
			s.put(0, 1, user(1, "b")).ok(1)
			s.login(2, 3, "a").row(user(1, "b"), 1)
		}},
		{"an unknown write may own the value until it is overwritten", "", func(s *script) {
			s.put(0, 1, user(1, "a")).unknown()
			s.put(2, 3, user(2, "a")).fails(history.Duplicate)
			s.put(4, 5, user(1, "b")).ok(2)
			s.put(6, 7, user(2, "a")).ok(1)
		}},
		{"an unknown delete may free the value", "", func(s *script) {
			s.put(0, 1, user(1, "a")).ok(1)
			s.delete(2, 3, 1).unknown()
			s.put(4, 5, user(2, "a")).ok(1)
		}},
		{"a write that never committed keeps the value", P2, func(s *script) {
			s.put(0, 1, user(1, "a")).unknown()
			s.put(2, 3, user(2, "a")).fails(history.Duplicate)
			s.get(4, 5, 1).fails(history.NotFound)
			s.login(6, 7, "a")
		}},
		{"the second of two values is taken", "", func(s *script) {
			s.put(0, 1, with(user(1, "a"), "handle", "h")).ok(1)
			s.put(2, 3, with(user(2, "b"), "handle", "h")).fails(history.Duplicate)
		}},
		{"a value is shared before its index is ready", "", func(s *script) {
			s.Indexes[0].Online = true
			s.put(0, 1, user(1, "a")).ok(1)
			s.put(0, 1, user(2, "a")).ok(1)
			s.login(2, 3, "a").fails(history.IndexNotReady)
			s.delete(4, 5, 2).ok(2)
			s.login(6, 7, "a").row(user(1, "a"), 1)
		}},
		{"a unique index answers over duplicates", P6, func(s *script) {
			s.Indexes[0].Online = true
			s.put(0, 1, user(1, "a")).ok(1)
			s.put(0, 1, user(2, "a")).ok(1)
			s.login(2, 3, "b")
		}},
	})
}

func TestASearchThatRunsOutOfTimeIsNoPass(t *testing.T) {
	s := newScript()
	for range 40 {
		// The search tries every subset of these, which it would not of plain reads.
		s.put(0, 5, user(1, "b")).ifVersion(9).fails(history.ConditionFailed)
	}
	s.put(6, 7, user(1, "a")).ok(1)
	s.get(8, 9, 1).fails(history.NotFound)
	err := History(&s.History, Options{Timeout: 20 * time.Millisecond}).Err()
	if err == nil || !strings.Contains(err.Error(), "could not be shown linearizable") {
		t.Fatalf("got %v", err)
	}
}

func TestMergeClaimsNoOrderWithinTheClocksUncertainty(t *testing.T) {
	for uncertainty, good := range map[time.Duration]bool{time.Millisecond: false, 3 * time.Millisecond: true} {
		writer, reader := newScript(), newScript()
		writer.put(10, 11, user(1, "a")).ok(1)
		reader.get(16, 17, 1).fails(history.NotFound)
		if err := History(history.Merge(uncertainty, &writer.History, &reader.History), Options{}).Err(); (err == nil) != good {
			t.Errorf("with an uncertainty of %v: %v", uncertainty, err)
		}
	}
}
