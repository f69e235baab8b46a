package checker

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

func TestManyOpenAppendsAreNotTriedInEveryOrder(t *testing.T) {
	l := &life{table: &table{}}
	for n := range int64(7) {
		path := &api.Path{Dotted: "entries"}
		longer := &api.Operand{Op: api.Operand_CONCAT, Operands: []*api.Operand{{Op: api.Operand_PATH, Path: path}, history.Literal(history.NewList(n))}}
		l.open = append(l.open, &history.Op{Kind: history.KindUpdate, Actions: []*api.Action{{Path: path, Operand: longer}}})
	}
	s := &state{Row: history.Row{Record: history.Record{"entries": history.NewList()}}, until: never}
	if got := len(l.unseen(s, never)); got < maxUnseen-1 || got > maxUnseen+len(l.open) {
		t.Errorf("it tried %d records", got)
	}
}
