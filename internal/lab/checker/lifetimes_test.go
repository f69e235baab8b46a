package checker

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// reuse starts the script over, with a table that is created at time 0.
func (s *script) reuse() {
	s.Tables, s.Indexes = nil, nil
	s.create(0, 1)
}

func (s *script) create(from, to int) call {
	return s.add(from, to, history.CreateTable(history.Call{}, history.Table{Name: "t", Key: []string{"id"}}, nil))
}

func (s *script) createEmail(from, to int, unique bool) call {
	return s.add(from, to, history.CreateIndex(history.Call{}, history.Index{Table: "t", Name: "email", Partition: []string{"email"}, Unique: unique}, nil))
}

func (s *script) dropNamed(from, to int, index string) call {
	return s.add(from, to, history.Drop(history.Call{}, "t", index, nil))
}

func TestLifetimes(t *testing.T) {
	ann, bob := user(1, "a"), user(2, "a")
	twice := func(s *script) {
		s.reuse()
		s.put(2, 3, ann).ok(1)
		s.dropNamed(10, 20, "")
		s.create(30, 31)
	}
	indexed := func(s *script) {
		s.reuse()
		s.createEmail(2, 3, true)
		s.put(4, 5, ann).ok(1)
		s.dropNamed(10, 20, "email")
	}
	judge(t, Options{Audited: true}, []scenario{
		{"the new table starts empty", "", func(s *script) {
			twice(s)
			s.get(11, 12, 1).row(ann, 1)
			s.get(13, 14, 1).fails(history.NotFound)
			s.put(21, 22, bob).fails(history.NotFound)
			s.get(32, 33, 1).fails(history.NotFound)
			s.put(34, 35, user(1, "b")).ok(1)
		}},
		{"a slow write may belong to either table", "", func(s *script) {
			twice(s)
			s.put(5, 40, bob).ok(2)
			s.get(41, 42, 2).fails(history.NotFound)
		}},
		{"a write that was held up reaches a later table", "", func(s *script) {
			twice(s)
			s.put(5, 6, bob).unknown()
			s.dropNamed(40, 41, "")
			s.create(42, 43)
			s.get(44, 45, 2).row(bob, 1)
		}},
		{"a write that the old table never had is retried in the new one", "", func(s *script) {
			twice(s)
			s.put(5, 6, bob).try(false).unknown()
			s.put(32, 33, bob).try(true).ok(1)
		}},
		{"a write is acknowledged by both tables", P1, func(s *script) {
			twice(s)
			s.put(5, 6, bob).try(false).ok(2)
			s.put(32, 33, bob).try(true).ok(1)
		}},
		{"a write is seen in the old table and acknowledged by the new one", P1, func(s *script) {
			twice(s)
			s.put(5, 6, bob).try(false).unknown()
			s.get(7, 8, 2).row(bob, 2)
			s.put(32, 33, bob).try(true).ok(1)
		}},
		{"a write is acknowledged by the old table and seen in the new one", P1, func(s *script) {
			twice(s)
			s.put(4, 5, bob).try(false).unknown()
			s.put(6, 7, bob).try(true).ok(2)
			s.get(32, 33, 2).row(bob, 1)
		}},
		{"a write is seen in both tables", P1, func(s *script) {
			twice(s)
			s.put(5, 6, bob).try(false).unknown()
			s.get(7, 8, 2).row(bob, 2)
			s.put(32, 33, bob).try(true).unknown()
			s.get(34, 35, 2).row(bob, 1)
		}},
		{"the dropped table takes a write", P1, func(s *script) { twice(s); s.put(21, 22, bob).ok(2) }},
		{"the dropped table is read in place of the new one", P1, func(s *script) { twice(s); s.get(32, 33, 1).row(ann, 1) }},
		{"the dropped table takes a write that is meant for the new one", P1, func(s *script) {
			twice(s)
			s.put(32, 33, bob).ok(2)
			s.get(34, 35, 2).fails(history.NotFound)
		}},
		{"a record is gone for one client and there for the next", P1, func(s *script) {
			twice(s)
			s.get(11, 12, 1).fails(history.NotFound)
			s.put(13, 14, bob).ok(2)
		}},
		{"the new table is not found", P1, func(s *script) { twice(s); s.put(32, 33, bob).fails(history.NotFound) }},
		{"a duplicate while the drop is under way", "", func(s *script) { indexed(s); s.put(11, 12, bob).fails(history.Duplicate) }},
		{"a duplicate from a dropped index", P2, func(s *script) {
			indexed(s)
			s.put(21, 22, bob).fails(history.Duplicate)
			s.createEmail(30, 31, true)
		}},
		{"the dropped index answers", P6, func(s *script) { indexed(s); s.login(21, 22, "a").row(ann, 1) }},
		{"the dropped index answers for the new one", P6, func(s *script) {
			indexed(s)
			s.createEmail(21, 22, true)
			s.put(23, 24, user(2, "b")).ok(2)
			s.login(25, 26, "b")
		}},
		{"an index is gone for one client and there for the next", P6, func(s *script) {
			indexed(s)
			s.login(11, 12, "a").fails(history.NotFound)
			s.login(13, 14, "a").row(ann, 1)
		}},
	})
}
