package auth

import "github.com/ledgerline/ledgerline/api"

// Need is the right that one part of a transaction takes.
type Need struct {
	Table string
	Right api.Grant_Right
}

// NeedsOf returns what each part of a transaction, or else of a transactional get, needs. A check only reads.
func NeedsOf(writes *api.TransactRequest, gets *api.TransactGetRequest) (needs []Need) {
	for _, w := range writes.GetWrites() {
		need := Need{w.GetTable(), api.Grant_WRITE}
		if w.GetOp() == api.WriteRequest_CHECK {
			need.Right = api.Grant_READ
		}
		needs = append(needs, need)
	}
	for _, get := range gets.GetGets() {
		needs = append(needs, Need{get.GetTable(), api.Grant_READ})
	}
	return needs
}

// checkParts refuses a whole transaction if the rights do not cover some part.
func (r Rights) checkParts(needs []Need) *api.Error {
	for i, need := range needs {
		if err := r.Check(need.Table, need.Right); err != nil {
			return err.OfPart(i)
		}
	}
	return nil
}
