package base

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A write may reach the leader again, after its first try has taken effect. It then gets that try's result, which
// idempotency.go keeps. If the result may have expired, the write is refused, or it could take effect twice.

// resultFinder is the part of a leader that tells what has become of a request id. It logs nothing.
type resultFinder struct {
	*machine
	term   shard.Env
	recent recent
	// taken is nil until takenIDs has been worked out.
	taken *wire.IdTimes
}

func newResultFinder(m *machine, term shard.Env) resultFinder {
	return resultFinder{machine: m, term: term, recent: recent{after: m.lastRequestMillis(), most: m.options.MaxRecent}}
}

// mayHaveExpired reports whether the result of another try may have been forgotten.
func (f *resultFinder) mayHaveExpired(request []byte) bool {
	if stamped(request) {
		return idtime.Spans(f.state.Expired).HoldStampNear(millisOf(request), schema.StampSpread(f.options.Retention))
	}
	return idtime.Spans(f.state.Expired).Hold(millisOf(request))
}

// mayBeInherited reports whether a dropped table of this name may have decided another try, or this one was meant for it.
func (f *resultFinder) mayBeInherited(request []byte, retry bool, now time.Time) bool {
	inherited := idtime.Spans(f.table.TakenIds)
	if stamped(request) {
		millis, spread := millisOf(request), schema.StampSpread(f.options.Retention)
		// A first try that was signed after the drop has no other before it. A retry's may be a whole spread earlier.
		repeated := retry && inherited.HoldStampNear(millis, spread) &&
			idtime.MayHoldCall(f.table.TakenCalls, callOf(request), millis-spread.Milliseconds())
		return repeated || inherited.HoldStampNear(millis, 0) || idtime.Predates(millis, f.table, now)
	}
	return inherited.Hold(millisOf(request)) || idtime.Early(f.table.EarlyIds).Hold(digestOf(request))
}

// untimely refuses a try that has no result, if another try of it may have had one, or if its id is far ahead.
func (f *resultFinder) untimely(request []byte, retry bool) *api.Error {
	if len(request) == 0 {
		return nil
	}
	millis, now := millisOf(request), f.term.ClusterTime()
	expired, inherited := idtime.Spans(f.state.Expired), idtime.Spans(f.table.TakenIds)
	var problem string
	switch {
	case f.mayHaveExpired(request):
		problem = "is too old to tell whether another try has taken effect: read the record to find out"
	case f.mayBeInherited(request, retry, now):
		problem = fmt.Sprintf("is too old for table %q, which may have been promoted, or dropped and created again, since: to write to the new one, use a new id", f.table.Name)
	case idtime.Ahead(millis, now, schema.MaxClockLead+f.term.ClockDispute(), expired, inherited):
		problem = fmt.Sprintf("is ahead of the cluster's, %s, by more than %v", now.UTC().Format(time.RFC3339), schema.MaxClockLead)
	default:
		return nil
	}
	return f.refuseTime(request, problem)
}

func (f *resultFinder) refuseTime(request []byte, problem string) *api.Error {
	return idtime.Refusal(millisOf(request), idtime.Usable(f.term.ClusterTime(), f.state.Expired, f.table.TakenIds), problem)
}

// takenIDs returns all request ids that the shard has decided: the latest singly if they are far ahead, and the others by their times.
// It decides none once it has logged the drop, so the first answer stays true.
func (f *resultFinder) takenIDs() *wire.IdTimes {
	if f.taken != nil {
		return f.taken
	}
	// The shards get about even shares of the ids, and the catalog has all their reports at once.
	most := min(2*idtime.MaxEarly/len(f.table.Ranges)+8, idtime.MaxEarly)
	due := f.term.ClusterTime().Add(schema.MaxClockLead).UnixMilli()
	spans, early := idtime.Union(f.state.Expired), []uint64(nil)
	for _, epoch := range f.state.Epochs {
		for n, request := range f.latestRequests(epoch.Number, due, most+1) {
			last := millisOf(request) // For a stamped id that is 0, which follows the spans of all stamps.
			if last > due && n < most {
				early = append(early, digestOf(request))
				continue
			}
			for _, s := range epoch.Spans {
				if s.First <= last {
					spans = spans.Add(s.First, min(s.Last, last))
				}
			}
			break
		}
	}
	f.taken = &wire.IdTimes{TakenCalls: f.takenCalls(spans, 2*idtime.MaxCalls/len(f.table.Ranges)+8)}
	f.taken.Spans, f.taken.EarlyIds = idtime.Bound(f.withOtherStamps(spans), early, most)
	return f.taken
}

// takenCalls lists the stamped writes whose results are kept, unless they are more than most. It takes the times of all decided ids.
func (f *resultFinder) takenCalls(decided idtime.Spans, most int) *api.TakenCalls {
	var calls [][]byte
	for _, epoch := range f.state.Epochs {
		// Their results are kept under no time, and so come first in an epoch.
		f.space.Scan(idempotencyKey(nil, epoch.Number, nil), idempotencyKey(nil, epoch.Number+1, nil), false, func(key, _ []byte) bool {
			request := key[1+epochBytes:]
			if stamped(request) {
				calls = append(calls, bytes.Clone(callOf(request)))
			}
			return millisOf(request) == 0 && len(calls) <= most
		})
	}
	if len(calls) > most {
		return nil
	}
	return idtime.ListCalls(calls, decided)
}

// callOf returns what all the tries of a stamped write have in common.
func callOf(request []byte) []byte { return request[timeBytes:len(schema.RequestID{})] }

// withOtherStamps widens the stamps that a dropped shard has decided, to cover all other tries of those writes that have
// been sent by now. Later stamps stay free for first tries, or the next table could take no such write for minutes.
func (f *resultFinder) withOtherStamps(spans idtime.Spans) idtime.Spans {
	spread := schema.StampSpread(f.options.Retention).Milliseconds()
	now := idtime.OfStamp(idtime.LastStampBy(f.term.ClusterTime()))
	wider := idtime.Union(spans)
	for _, s := range spans {
		if s.Last < 0 {
			wider = wider.Add(s.First-spread, max(s.Last, min(s.Last+spread, now)))
		}
	}
	return wider
}

// surelyNew reports whether a request is known to have no result, without a read.
func (f *resultFinder) surelyNew(request []byte) bool {
	return len(request) == 0 || !stamped(request) && !f.recent.mayHold(request)
}

// idempotencyRecord returns what an earlier try came to, or nil.
func (f *resultFinder) idempotencyRecord(request []byte) *wire.IdempotencyRecord {
	if f.surelyNew(request) {
		return nil
	}
	stored := f.findResult(request)
	if stored == nil {
		return nil
	}
	result := &wire.IdempotencyRecord{}
	wire.MustReread(result, stored)
	return result
}

// digestOf leaves out the record, whose key may be another in the next table of the name.
func digestOf(request []byte) uint64 {
	return idtime.Digest(millisOf(request), schema.RequestID(request).Bytes())
}

// latestRequests returns requests of an epoch, the latest first. None is missing from the
// list until it has reached some length, or has reached one whose id is not after some time.
func (m *machine) latestRequests(epoch uint64, after int64, enough int) (latest [][]byte) {
	addAll := func(p pack) {
		for one := range p.all() {
			latest = append(latest, bytes.Clone(one.request))
		}
	}
	for _, keyOf := range []func([]byte, uint64, []byte) []byte{idempotencyKey, packKey} {
		rows := 0
		m.space.Scan(keyOf(nil, epoch, nil), keyOf(nil, epoch+1, nil), true, func(key, value []byte) bool {
			request := key[1+epochBytes:]
			if rows++; key[0] == packPrefix {
				addAll(value)
			} else {
				latest = append(latest, bytes.Clone(request))
			}
			return rows < enough && millisOf(request) > after
		})
	}
	if epoch == m.newestEpochNumber() {
		addAll(m.state.Gathered)
	}
	slices.SortFunc(latest, func(a, b []byte) int { return bytes.Compare(b, a) })
	return latest
}

// lastRequestMillis returns the latest time in any request id whose result is kept.
func (m *machine) lastRequestMillis() (last int64) {
	for _, epoch := range m.state.Epochs {
		for _, s := range epoch.Spans {
			last = max(last, s.Last)
		}
	}
	return last
}

// repeat answers a try whose id had a result. That never changes, yet it needs a barrier:
// a deposed leader may have missed its table's drop, and its answer would pass for one of the next table of that name.
func (l *leader) repeat(w *write, request []byte) {
	if w.req.Answered() {
		return
	}
	result := l.idempotencyRecord(request)
	if result == nil { // It has expired since.
		w.req.Fail(l.untimely(request, w.Retry))
		return
	}
	same := isResultOfWrite(result, w.WriteRequest) || isResultOfWrite(result, schema.OtherForm(w.WriteRequest))
	if same && l.recallReturned(w, result) {
		l.answer(w, result)
		return
	}
	reused := api.Errorf(api.Error_INVALID, "the request id has been used for a different write to this record; give each write an id of its own")
	reused.Logged = w.Retry
	w.req.Fail(reused)
}

// isResultOfWrite is false of nil.
func isResultOfWrite(result *wire.IdempotencyRecord, w *api.WriteRequest) bool {
	if w == nil {
		return false
	}
	digest := schema.DigestOf(w)
	return isResultOf(result, schema.Fingerprint(w), digest[:])
}

// isResultOf reports whether a result is that of a write. Anybody can make two fingerprints collide, and two keys' hashes,
// so the digest decides. It is missing only from what was stored or sent before data format 5.
func isResultOf(result *wire.IdempotencyRecord, fingerprint uint64, digest []byte) bool {
	if len(result.Digest) > 0 && len(digest) > 0 {
		return bytes.Equal(result.Digest, digest)
	}
	return result.Fingerprint == fingerprint
}

// recallReturned gives a write the records that the answer to its earlier try had.
// It reports whether they are versions of the write's own record.
func (l *leader) recallReturned(w *write, result *wire.IdempotencyRecord) bool {
	if result.ReturnedRecord {
		w.returned = l.recall(w.key, result.Version)
	}
	if result.ReturnedOld != 0 {
		w.returnedOld = l.recall(w.key, result.ReturnedOld)
	}
	return (!result.ReturnedRecord || w.returned != nil) && (result.ReturnedOld == 0 || w.returnedOld != nil)
}
