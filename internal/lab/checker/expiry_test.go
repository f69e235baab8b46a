package checker

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

func TestExpiry(t *testing.T) {
	until := func(r rec, second int64) rec { return with(r, "until", second) }
	ann, bob, open := until(user(1, "a"), 1), user(2, "a"), until(order(3, 1), 1)
	scenarios := []scenario{
		{"gone on time", "", func(s *script) {
			s.get(1100, 1110, 1).row(ann, 1)
			s.get(1200, 1210, 1).fails(history.NotFound)
			s.put(1300, 1310, ann).ifAbsent().ok(5)
		}},
		{"gone early", P1, func(s *script) { s.get(900, 910, 1).fails(history.NotFound) }},
		{"back again", P1, func(s *script) {
			s.get(1100, 1110, 1).fails(history.NotFound)
			s.get(1200, 1210, 1).row(ann, 1)
		}},
		{"gone though it was given more time", P1, func(s *script) {
			s.put(1100, 1110, until(ann, 5)).ok(3)
			s.get(1200, 1210, 1).fails(history.NotFound)
		}},
		{"an open write takes the key", "", func(s *script) {
			s.put(20, 30, user(1, "b")).ifAbsent().unknown()
			s.update(1100, 1110, 1, rec{"n": int64(1)}).ok(6).row(with(user(1, "b"), "n", int64(1)), 6)
		}},
		{"an open write takes the key early", P1, func(s *script) {
			s.put(20, 30, user(1, "b")).ifAbsent().unknown()
			s.update(900, 910, 1, rec{"n": int64(1)}).ok(6).row(with(user(1, "b"), "n", int64(1)), 6)
		}},
		{"the value is freed", "", func(s *script) { s.put(1100, 1110, bob).ok(3) }},
		{"the value is freed early", P2, func(s *script) { s.put(900, 910, bob).ok(3) }},
		{"the value is freed, and the record stays", P2, func(s *script) {
			s.put(1100, 1110, bob).ok(3)
			s.get(1200, 1210, 1).row(ann, 1)
		}},
		{"the record goes, and the value stays", P2, func(s *script) {
			s.get(1100, 1110, 1).fails(history.NotFound)
			s.login(1120, 1130, "a")
			s.put(1200, 1210, bob).fails(history.Duplicate)
		}},
		{"the row goes", "", func(s *script) { s.list(1100, 1110) }},
		{"the row goes early", P5, func(s *script) { s.list(900, 910) }},
		{"the record outlives the audit", Audit, func(s *script) {
			s.Indexes = nil
			s.scan(3000, 3010).row(ann, 1).row(open, 2).audit()
		}},
	}
	for i, st := range scenarios {
		scenarios[i].tell = func(s *script) {
			s.Tables[0].Expiry = &history.Expiry{Field: "until", Late: time.Second}
			s.put(0, 10, ann).ok(1)
			s.put(0, 10, open).ok(2)
			st.tell(s)
		}
	}
	judge(t, Options{}, scenarios)
}

func TestALocalIndexHasNoLag(t *testing.T) {
	judge(t, Options{}, []scenario{{"it reports some", Contract, func(s *script) {
		s.Indexes[2].Local = true
		s.put(0, 10, order(1, 1)).ok(1)
		s.list(20, 30).lag(50)
	}}})
}
