package schema

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
)

// Nodes and clients spell some conditions otherwise from data format 5 on (expr.AbsentAsNull). So two tries of one
// call may have two forms, and the result of either is that of both.

// OtherForm returns a checked write as another try of it may be spelled, or nil if it has only one form.
func OtherForm(w *api.WriteRequest) *api.WriteRequest {
	condition := expr.OtherForm(w.Condition)
	if condition == nil {
		return nil
	}
	other := w.CloneVT()
	other.Condition = condition
	return other
}

// OtherFormOfTransaction is OtherForm for all the parts of a transaction.
func OtherFormOfTransaction(req *api.TransactRequest) (other *api.TransactRequest) {
	for i, w := range req.Writes {
		if part := OtherForm(w); part != nil {
			if other == nil {
				other = req.CloneVT()
			}
			other.Writes[i] = part
		}
	}
	return other
}
