package checker

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

func (c call) in(transaction string) call { c.Transaction = transaction; return c }

func (s *script) check(from, to int, id int64, version api.LSN) call {
	return s.add(from, to, &history.Op{Kind: history.KindCheck, Key: rec{"id": id}}).ifVersion(version)
}

func wallet(id, balance int64) rec { return rec{"id": id, "balance": balance} }

// twoWallets are empty at version 1. A transfer that lasts from 10 to 90 makes version 2.
func (s *script) twoWallets() (debit, credit call) {
	s.Tables[0].Conserved = "balance"
	s.put(0, 1, wallet(1, 0)).ok(1)
	s.put(0, 1, wallet(2, 0)).ok(1)
	return s.put(10, 90, wallet(1, -5)).ok(2).in("a"), s.put(10, 90, wallet(2, 5)).ok(2).in("a")
}

func (s *script) swap() {
	s.put(0, 1, user(1, "a")).ok(1)
	s.put(0, 1, user(2, "b")).ok(1)
	s.put(10, 90, user(1, "b")).ok(2).in("a")
	s.put(10, 90, user(2, "a")).ok(2).in("a")
}

func TestTransactions(t *testing.T) {
	judge(t, Options{}, []scenario{
		{"gets see a transfer come", "", func(s *script) {
			s.twoWallets()
			s.get(20, 30, 1).row(wallet(1, 0), 1)
			s.get(40, 50, 2).row(wallet(2, 5), 2)
		}},
		{"a get misses what an earlier one saw at another key", Serializable, func(s *script) {
			s.twoWallets()
			s.get(20, 30, 1).row(wallet(1, -5), 2)
			s.get(40, 50, 2).row(wallet(2, 0), 1)
		}},
		{"gets that overlap may differ", "", func(s *script) {
			s.twoWallets()
			s.get(20, 45, 1).row(wallet(1, -5), 2)
			s.get(40, 50, 2).row(wallet(2, 0), 1)
		}},
		{"the parts of a transactional get may not", Serializable, func(s *script) {
			s.twoWallets()
			s.Tables[0].Conserved = ""
			s.get(20, 50, 1).row(wallet(1, -5), 2).in("get")
			s.get(20, 50, 2).row(wallet(2, 0), 1).in("get")
		}},
		{"write skew", Serializable, func(s *script) {
			_, other := s.twoWallets()
			other.in("b")
			s.check(10, 90, 2, 1).in("a")
			s.check(10, 90, 1, 1).in("b")
		}},
		{"a check passes that cannot have", P1, func(s *script) {
			s.twoWallets()
			s.check(95, 99, 1, 1).in("b")
		}},
		{"half of an unknown transfer takes effect", Serializable, func(s *script) {
			debit, credit := s.twoWallets()
			debit.unknown()
			credit.unknown()
			s.scan(95, 99).row(wallet(1, -5), 2).row(wallet(2, 0), 1).audit()
		}},
		{"logins beside a swap", "", func(s *script) {
			s.swap()
			s.login(20, 30, "a").row(user(1, "a"), 1)
			s.login(40, 50, "a").row(user(2, "a"), 2)
		}},
		{"a login finds nobody during a swap", P2, func(s *script) {
			s.swap()
			s.login(20, 30, "a")
		}},
	})
}
