package schema

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A receipt is a stamped transaction's request id, and then its digest. It takes the transaction's result to a standby.
// From data format 7 on it may end in the call that has used the token, and the time of that.
const (
	ReceiptBytes    = len(RequestID{}) + len(Digest{})
	receiptEndBytes = 16
)

// ReceiptEnd joins those two.
func ReceiptEnd(call uint64, timeMs int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, call), uint64(timeMs))
}

// SplitReceiptEnd takes the receipt of a write which has been checked. The time is 0 if that has no such end.
func SplitReceiptEnd(receipt []byte) (call uint64, timeMs int64) {
	if end := receipt[ReceiptBytes:]; len(end) > 0 {
		return binary.BigEndian.Uint64(end), int64(binary.BigEndian.Uint64(end[8:]))
	}
	return 0, 0
}

// Receipt joins the two.
func Receipt(id, digest []byte) []byte { return slices.Concat(id, digest) }

// SplitReceipt takes that of a write which has been checked.
func SplitReceipt(receipt []byte) (_ RequestID, digest []byte) {
	return RequestID(receipt), receipt[len(RequestID{}):ReceiptBytes]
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
	if w.Op != api.WriteRequest_CHECK || w.Follower == 0 || len(w.Receipt) != ReceiptBytes && len(w.Receipt) != ReceiptBytes+receiptEndBytes {
		return invalid("a receipt is only for the checks of `ledgerline restore --follow`")
	}
	_, err := ParseRequestID(w.Receipt[:len(RequestID{})])
	return err
}
