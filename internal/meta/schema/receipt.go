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

// ReceiptsWholeFrom returns from when on no call can repeat a transaction that was restored into a standby's table without
// its receipt. That is the zero time if there is no such transaction.
func ReceiptsWholeFrom(t *api.Table, retention time.Duration) time.Time {
	if t.Origin.GetLastStampMs() == 0 {
		return time.Time{}
	}
	return time.UnixMilli(t.Origin.LastStampMs).Add(StampRetention(retention))
}

func checkReceipt(w *api.WriteRequest) error {
	if w.Op != api.WriteRequest_CHECK || w.Follower == 0 || len(w.Receipt) != receiptBytes {
		return invalid("a receipt is only for the checks of `ledgerline restore --follow`")
	}
	_, err := ParseRequestID(w.Receipt[:len(RequestID{})])
	return err
}
