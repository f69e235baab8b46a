package api

import (
	"fmt"
	"slices"
)

// MaxTransaction bounds the parts of a transaction: its writes and checks, or its gets.
const MaxTransaction = 100

// OfPart returns a copy of an error that names the part of a transaction which caused it.
func (e *Error) OfPart(item int) *Error {
	named := e.CloneVT()
	named.Item, named.Message = new(uint32(item)), fmt.Sprintf("part %d of the transaction: %s", item, e.Message)
	return named
}

// WithOthers returns an error, and then the refusals of the other parts of its transaction.
func (e *Error) WithOthers() []*Error { return append([]*Error{e}, e.Others...) }

// LeavesOut reports whether a reply that was cut may lack records that some part asked for. The cut follows the last record in it.
func (r *TransactReply) LeavesOut(req *TransactRequest, item int) bool {
	hasRecord := func(result *WriteReply) bool { return len(result.Record)+len(result.Old) > 0 }
	return r.Cut && (req.Writes[item].ReturnOld || req.Writes[item].ReturnRecord) && !slices.ContainsFunc(r.Results[item:], hasRecord)
}

// Writes reports whether a request changes records, and so takes effect once under its request id.
func (r *NativeRequest) Writes() bool {
	return r.Write != nil || r.Transact != nil || r.BulkWrite != nil
}

// AnswersWrite reports whether a reply has the result of such a request. No plain refusal may take its place,
// since that would say that nothing was written.
func (r *NativeReply) AnswersWrite() bool {
	return r.Write != nil || r.Transact != nil || r.BulkWrite != nil
}

// IsRetry reports whether a request is a write or a transaction of which an earlier try may have been sent.
func (r *NativeRequest) IsRetry() bool {
	return r.Write.GetRetry() || r.Transact.GetRetry() || r.BulkWrite.GetRetry()
}

// SetRetry sets what IsRetry reports. It does nothing to a request that only reads.
func (r *NativeRequest) SetRetry(retry bool) {
	if r.Write != nil {
		r.Write.Retry = retry
	} else if r.Transact != nil {
		r.Transact.Retry = retry
	} else if r.BulkWrite != nil && retry {
		// It is never cleared, so that the caller can tell afterwards whether the writes' refusals leave any doubt.
		r.BulkWrite.Retry = true
	}
}
