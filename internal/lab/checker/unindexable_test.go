package checker

import (
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// building lets the table hold anything, and has the index of emails built meanwhile.
func (s *script) building() {
	s.Tables[0].Random, s.Indexes[0].Online = true, true
}

func (s *script) buildFails(unindexable ...rec) {
	s.FailedBuilds = append(s.FailedBuilds, history.FailedBuild{
		Table: "t", Index: "email", Sent: 10 * time.Millisecond, Done: 20 * time.Millisecond, Unindexable: unindexable,
	})
}

func TestUnindexableRecords(t *testing.T) {
	listed := func(id int64) rec { return rec{"id": id, "email": history.NewList("a")} }
	one, two := rec{"id": int64(1)}, rec{"id": int64(2)}
	scenarios := []scenario{
		{"an index answers over a list", P6, func(s *script) {
			s.put(0, 1, listed(1)).ok(1)
			s.login(2, 3, "a")
		}},
		{"a ready index lets in a key that is too large", P6, func(s *script) {
			s.login(0, 1, "a")
			s.put(2, 3, user(1, strings.Repeat("x", maxEntryKeyBytes-2))).ok(1)
		}},
		{"it was mended in time", "", func(s *script) {
			s.put(0, 1, listed(1)).ok(1)
			s.delete(2, 5, 1).ok(2)
			s.login(3, 4, "a")
		}},
		{"a list is refused", "", func(s *script) { s.put(0, 1, listed(1)).fails(history.Invalid) }},
		{"a key that fits is refused", Contract, func(s *script) {
			s.put(0, 1, user(1, strings.Repeat("x", maxEntryKeyBytes-25))).fails(history.Invalid)
		}},
		{"a plain query is refused", Contract, func(s *script) { s.login(0, 1, "a").fails(history.Invalid) }},
		{"a build lists its record", "", func(s *script) {
			s.put(0, 1, listed(1)).ok(1)
			s.buildFails(one)
		}},
		{"a build lists a sound record", P6, func(s *script) {
			s.put(0, 1, user(1, "a")).ok(1)
			s.buildFails(one)
		}},
		{"a build lists only one of two", P6, func(s *script) {
			s.put(0, 1, listed(1)).ok(1)
			s.put(0, 1, listed(2)).ok(1)
			s.buildFails(two)
		}},
	}
	for i, st := range scenarios {
		scenarios[i].tell = func(s *script) {
			s.building()
			st.tell(s)
		}
	}
	judge(t, Options{}, scenarios)
}

func TestNumbersAreOrderedAsFractionsAre(t *testing.T) {
	spellings := strings.Fields("-1e308 -100 -1E+2 -1.5 -1.05 -1 -0.1 -1e-324 -0 0 0e5 0.0 1e-324 0.01 0.10 1 1.0 10e-1 1.05 1.5 9 10 1e1 11 9.9e308")
	for _, a := range spellings {
		for _, b := range spellings {
			x, _ := new(big.Rat).SetString(a)
			y, _ := new(big.Rat).SetString(b)
			if got := strings.Compare(string(appendNumber(nil, a)), string(appendNumber(nil, b))); got != x.Cmp(y) {
				t.Errorf("%s against %s gives %d", a, b, got)
			}
		}
	}
}
