package base

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A promoted table has another cluster's records, and must not make that cluster's writes a second time.
//
// Most retries say that they are retries, and their ids have the time of the first try. Those are refused if that is early enough.
// A stamped transaction cannot be told in that way, since a new call may repeat a ClientRequestToken of DynamoDB. So each of
// its changes is captured with a receipt, which the standby's follower has the record's shard keep as a result. Only the
// transactions from before the backup began have none, and those of a cut that was left in part. The former are listed, unless they are too many.
// Until their tokens are too old, a transaction that may be one of those is refused.
// journal/features/standby.md has the alternatives.

// addReceipt takes a part that has been worked out. One that finds no record is captured as a delete of that, which holds
// for any restore. A check needs no receipt, since its result is empty.
func (b *branch) addReceipt(w *write) {
	c := w.commit
	if !b.step.Stamped || !b.capturing() || w.Op == api.WriteRequest_CHECK || !b.mayUse(version.Standbys) {
		return
	}
	if c.Capture == nil {
		w.slot.parts.AddCapture()
	}
	c.Capture.Change.Digest, c.Capture.Change.TokenUse = b.step.Digest, b.step.TokenUse
}

// keepReceipt makes the commit of a follower's check store the other cluster's result in place of its own. A retry
// of the check stores that again. One whose token is too old by now is left out, or it would swallow a new call.
func (l *leader) keepReceipt(w *write) {
	id, digest := schema.SplitReceipt(w.Receipt)
	if l.term.AgreedTime().Sub(time.UnixMilli(id.Millis())) > schema.StampRetention(l.options.Retention) {
		return
	}
	c := w.commit
	request := w.slot.arena.keep(appendRequest(w.slot.arena, l.table, &api.WriteRequest{RequestId: id.Bytes(), Stamped: true}, w.key))
	if call, timeMs := schema.SplitReceiptEnd(w.Receipt); timeMs != 0 && l.mayUse(version.CheckedStandbys) {
		// A cut's receipts come in no order, and this one must not take the place of a later use of its token.
		var kept wire.IdempotencyRecord
		if wire.MustReread(&kept, readResult(l.space, []uint64{l.newestEpochNumber()}, request)); kept.TokenUse.GetTimeMs() > timeMs {
			return
		}
		c.TokenUse = &wire.TokenUse{Call: call, TimeMs: timeMs}
	}
	c.Request, c.Fingerprint, c.Digest, c.PackResult = request, 0, digest, false
}

// lastStampMs returns the latest stamp of any write that the records show and that may yet be repeated, or 0.
func (m *machine) lastStampMs() int64 {
	last := m.table.Origin.GetLastStampMs()
	for _, epoch := range m.state.Epochs {
		last = max(last, idtime.Spans(epoch.Spans).LastStamp())
	}
	return last
}

// decidedIDs lets a promoted standby refuse the retries of ids that a fast clock has drawn, which are later than its cut.
func (l *leader) decidedIDs() idtime.Spans {
	if !l.mayUse(version.CheckedStandbys) {
		return nil
	}
	decided := idtime.Union(l.state.Expired, l.table.PromotedIdsAhead)
	for _, epoch := range l.state.Epochs {
		decided = idtime.Union(decided, epoch.Spans)
	}
	return decided.After(0)
}

// callsBefore returns the stamped writes that a backup's snapshot will show without receipts, if a request begins one.
func (l *leader) callsBefore(ask *api.ShardChangesRequest) *api.TakenCalls {
	if ask.From.TimeUs != 0 || ask.Start != api.ChangesRequest_SNAPSHOT || !l.mayUse(version.EarlierCalls) {
		return nil
	}
	var decided idtime.Spans
	for _, epoch := range l.state.Epochs {
		decided = idtime.Union(decided, epoch.Spans)
	}
	return idtime.JoinCalls(idtime.OrUnlisted(l.takenCalls(decided, idtime.MaxCalls), decided), schema.WithoutReceipts(l.table))
}

// takenElsewhere refuses a single write without a result, if the cluster that the table has followed may have made it.
func (f *resultFinder) takenElsewhere(request []byte, triedElsewhere bool) *api.Error {
	if !triedElsewhere || len(request) == 0 || f.table.PromotedCutMs == 0 {
		return nil
	}
	millis, lastMs := millisOf(request), f.table.PromotedCutMs+schema.MaxClockLead.Milliseconds()
	if stamped(request) { // The name is freed no earlier than the other cluster's last stamp.
		lastMs = max(lastMs, f.table.NameFreedMs) + schema.StampSpread(f.options.Retention).Milliseconds()
	}
	if millis > lastMs && (stamped(request) || !idtime.Spans(f.table.PromotedIdsAhead).Hold(millis)) {
		return nil
	}
	const text = "is from about when table %q was promoted, so the other cluster may have taken an earlier try: read the record to find out"
	return f.refuseTime(request, fmt.Sprintf(text, f.table.Name))
}

// partTakenElsewhere is takenElsewhere for a part of a transaction.
func (f *resultFinder) partTakenElsewhere(request []byte, step *wire.TxnStep) *api.Error {
	if !step.Stamped {
		return f.takenElsewhere(request, step.StampedRetry && !step.TriedOnlyHere)
	}
	until, stamp := schema.TokensFreeFrom(f.table.Origin.GetLastStampMs(), f.options.Retention), time.UnixMilli(millisOf(request))
	if f.table.PromotedCutMs == 0 || !stamp.Before(until) {
		return nil
	}
	earliest := stamp.Add(-schema.StampRetention(cmp.Or(f.options.Retention, schema.DefaultRequestRetention)))
	if !idtime.MayHoldCall(schema.WithoutReceipts(f.table), callOf(request), earliest.UnixMilli()) {
		return nil
	}
	const text = "may be that of a transaction which the other cluster made, and whose token has not come along to table %q; it is not taken until %s"
	return f.refuseTime(request, fmt.Sprintf(text, f.table.Name, until.UTC().Format(time.RFC3339))).Because(api.Error_STANDBY)
}
