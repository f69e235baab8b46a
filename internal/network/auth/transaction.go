package auth

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// NeedsOf returns what each part of a transaction, or else of a transactional get, needs. A check only reads.
func NeedsOf(writes *api.TransactRequest, gets *api.TransactGetRequest) (needs []Need) {
	for _, w := range writes.GetWrites() {
		need := Need{Table: w.GetTable(), Right: api.Grant_WRITE}
		if w.GetOp() == api.WriteRequest_CHECK {
			need.Right = api.Grant_READ
		}
		needs = append(needs, need)
	}
	for _, get := range gets.GetGets() {
		needs = append(needs, Need{Table: get.GetTable(), Right: api.Grant_READ})
	}
	return needs
}

// OnlyChecks reports whether a transaction is a read: its answer tells of the records, and to withhold that denies no write.
func OnlyChecks(req *api.TransactRequest) bool {
	return req != nil && !slices.ContainsFunc(req.Writes, func(w *api.WriteRequest) bool { return w.GetOp() != api.WriteRequest_CHECK })
}

// ShowsRecords reports whether a refusal has the records that caused it. It too is a read, since nothing was written.
func ShowsRecords(e *api.Error) bool { return len(e.GetRecord())+len(e.GetOthers()) > 0 }

// checkParts refuses a whole transaction if the rights do not cover some part.
func (r Rights) checkParts(needs []Need) *api.Error {
	for i, need := range needs {
		if err := r.Check(need.Table, need.Right); err != nil {
			return err.OfPart(i)
		}
	}
	return nil
}
