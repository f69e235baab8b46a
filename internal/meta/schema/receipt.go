package schema

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A receipt is a stamped transaction's request id, and then its digest. It takes the transaction's result to a standby.
const receiptBytes = len(RequestID{}) + len(Digest{})

// Receipt joins the two.
func Receipt(id, digest []byte) []byte { return slices.Concat(id, digest) }

// SplitReceipt takes that of a write which has been checked.
func SplitReceipt(receipt []byte) (_ RequestID, digest []byte) {
	return RequestID(receipt), receipt[len(RequestID{}):]
}

// WithoutReceipts returns the transactions that a standby's table may show, and whose receipts have not come along.
func WithoutReceipts(t *api.Table) *api.TakenCalls {
	if listed := t.Origin.GetWithoutReceipts(); listed != nil {
		return listed
	}
	return &api.TakenCalls{UnlistedUntilMs: t.Origin.GetLastStampMs()}
}

// TokensFreeFrom returns from when on no call can repeat a transaction with a stamp up to some time. That is the zero time for 0.
func TokensFreeFrom(lastStampMs int64, retention time.Duration) time.Time {
	if lastStampMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(lastStampMs).Add(StampRetention(retention))
}

func checkReceipt(w *api.WriteRequest) error {
	if w.Op != api.WriteRequest_CHECK || w.Follower == 0 || len(w.Receipt) != receiptBytes {
		return invalid("a receipt is only for the checks of `ledgerline restore --follow`")
	}
	_, err := ParseRequestID(w.Receipt[:len(RequestID{})])
	return err
}
