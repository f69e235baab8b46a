package base

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The leader asks its indexes as it proposes the era, and an answer may come before its next tick.
func TestAnIndexMayAnswerAParentWhoseSealHasOvertakenItsFirstEra(t *testing.T) {
	m := Open(1, memkv.New().Space(1), nil, Options{}).(*machine)
	m.sealed = true
	m.resume(&wire.Resumption{Era: 7})
	r := &reconciliation{leader: &leader{machine: m}}
	if r.agrees(&wire.ReconcileReply{Has: &wire.Fetch{}, Denies: true}) {
		t.Error("a unique index agrees to an era that has not begun")
	}
}
