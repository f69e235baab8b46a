// Package oracle knows what a store may answer, from the writes that one
// generator has sent and the replies that it got. It makes no call and reads no
// clock.
//
// An oracle owns a part of the ids, and nobody else writes those. It holds
// answers about them to the promises P1 to P5, with no allowance. Of other
// parts' rows it can only check the order and the fields.
//
// Callers must take the time of a send before sending, and the time of a reply
// after it. Every error in timing then excuses the store, and none accuses it.
package oracle

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// Time is in microseconds since 1970, on a clock that never jumps.
type Time int64

const (
	longAgo Time = 0
	never   Time = math.MaxInt64
)

// Add returns a later time, or an earlier one.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns the time from u until t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Microsecond }

// Outcome is what a write's caller learned.
type Outcome int

// A write took effect, or never will, or may do so at any time.
const (
	Written Outcome = iota
	Refused
	Unknown
)

// OutcomeOf tells the outcome from a write's error.
func OutcomeOf(err error) Outcome {
	switch quillmart.Code(err) {
	case api.Error_UNSPECIFIED:
		return Written
	case api.Error_OUTCOME_UNKNOWN:
		return Unknown
	}
	return Refused
}

// The kinds of wrong answer.
const (
	ClosedListed  = "closed_order_listed"
	OpenMissing   = "open_order_missing"
	TokenIgnored  = "token_ignored"
	BadPage       = "malformed_page"
	BadLogin      = "wrong_login"
	TwoOwners     = "email_has_two_owners"
	FalseRefusal  = "free_email_refused"
	LostWrite     = "write_lost"
	IndexDiverged = "index_differs_from_table"
)

// So many wrong answers of each kind are described.
const examplesPerKind = 3

// Oracle is safe for concurrent use. It locks one merchant or account at a time.
type Oracle struct {
	data *quillmart.Data
	part quillmart.Part

	// By merchant. The book of AnyMerchant is kept only after WatchAll.
	books    []book
	watchAll bool
	loadedBy Time
	// settledAfter is below the ids of all settled orders, or 0 if there are none.
	settledAfter int64

	accounts []account
	active   quillmart.Zipf
	lastID   atomic.Int64
	signups  atomic.Int64

	wrong struct {
		sync.Mutex
		counts   map[string]int64
		examples []string
	}
}

// New returns the oracle of an empty store. Tell it of the records that are there.
func New(data *quillmart.Data, part quillmart.Part) *Oracle {
	o := &Oracle{data: data, part: part}
	o.books = make([]book, data.Merchants+1)
	o.accounts = make([]account, part.Share(data.Accounts))
	o.active = quillmart.NewZipf(int64(len(o.accounts)), data.AccountSkew)
	o.wrong.counts = map[string]int64{}
	return o
}

// NewID returns a number that no part has used for a record or an email, in
// this run or an earlier one. That holds while all parts together take fewer
// than a million a second.
func (o *Oracle) NewID(now Time) int64 {
	for {
		last := o.lastID.Load()
		if id := o.part.After(max(last, int64(now))); o.lastID.CompareAndSwap(last, id) {
			return id
		}
	}
}

// Wrong notes a wrong answer.
func (o *Oracle) Wrong(kind, format string, args ...any) {
	o.wrong.Lock()
	defer o.wrong.Unlock()
	if o.wrong.counts[kind]++; o.wrong.counts[kind] <= examplesPerKind {
		o.wrong.examples = append(o.wrong.examples, kind+": "+fmt.Sprintf(format, args...))
	}
}

// TakeWrong returns the wrong answers since its last call: how many of each kind, and a few in words.
func (o *Oracle) TakeWrong() (counts map[string]int64, examples []string) {
	o.wrong.Lock()
	defer o.wrong.Unlock()
	counts, examples = maps.Clone(o.wrong.counts), slices.Clone(o.wrong.examples)
	clear(o.wrong.counts)
	o.wrong.examples = nil
	return counts, examples
}
