package expr

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

func TestAnEmptySetIsAMereMapBeforeFormat5(t *testing.T) {
	doc, tags := record.Doc{}.With("tags", record.Set()), &api.Path{Dotted: "tags"}
	empty := Test(api.Condition_EQ, Call(api.Operand_SIZE, At(tags)), Value(record.Int(0)))
	add := &api.WriteRequest{Actions: []*api.Action{Add(tags, record.Set(record.Int(1)))}}
	for format, isSet := range map[uint32]bool{version.Format4: false, version.Format5: true} {
		e := Evaluator{Format: format}
		if holds, err := e.Holds(empty, doc); err != nil || holds != isSet {
			t.Errorf("at format %d, size(tags) = 0 is %t (%v)", format, holds, err)
		}
		if _, err := e.Update(doc, add); (err == nil) != isSet {
			t.Errorf("at format %d, adding a member gets %v", format, err)
		}
	}
}
