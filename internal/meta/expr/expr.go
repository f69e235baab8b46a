// Package expr says what conditions, filters and updates mean: the trees of api/expr.proto. Every protocol
// translates to those trees, and every shard evaluates them here, so no two can disagree.
//
// All of it is pure. A tree from outside must pass CheckCondition or CheckActions first, and a record must have
// passed record.Check. Every error is an *api.Error with code INVALID, and names fields but never their values.
//
// The work is bounded twice. The checks bound a tree's size. But a small tree can still walk a large
// record many times, on a lane that others share, so an Evaluator also counts its steps and gives up at MaxWork.
//
//	build.go      making trees
//	json.go       reading them from JSON
//	check.go      which trees are allowed
//	path.go       finding values
//	operand.go    working out values
//	condition.go  Holds
//	update.go     Update
package expr

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// MaxWork bounds the work on one record. A step is about the time that it takes to pass over one field, so this is some milliseconds.
	// A step for each of the record's bytes comes on top, so that no list or set can grow too large for one operation.
	MaxWork = 1 << 19
	// bytesPerStep is how many bytes are copied or compared as they are in one step.
	bytesPerStep = 32
	// maxPauses lets the longest filter of DynamoDB's protocol search the longest text in each of its terms.
	maxPauses = 32
)

// Evaluator evaluates trees, one at a time. Its zero value is ready.
type Evaluator struct {
	// Work counts the steps of all its calls, so that a reader of many records can tell when to end its page.
	Work int
	// Format is the cluster's data format, or 0 for the newest. A tree means what it does to the release of
	// that format, since its result would otherwise depend on which node leads the record's shard.
	Format uint32
	// Pause is for a caller that holds no lane. Unless it is nil, a record may take maxPauses times MaxWork more, and it is called
	// before each MaxWork of that.
	Pause func()

	doc    record.Doc
	limit  int
	pauses int
}

func (e *Evaluator) mayUse(f version.Feature) bool { return version.Has(e.Format, f) }

func (e *Evaluator) begin(doc record.Doc) { e.doc, e.limit, e.pauses = doc, e.Work+MaxWork+len(doc), 0 }

// spend reports whether the work may be done. Once it may not, results mean nothing, and end says so.
func (e *Evaluator) spend(steps int) bool {
	e.Work += steps
	for ; e.Work > e.limit && e.Pause != nil && e.pauses < maxPauses; e.pauses++ {
		e.Pause()
		e.limit += MaxWork
	}
	return e.Work <= e.limit
}

// spendOn pays for going through values. Those that are not plain bytes are taken apart, and may be all small numbers.
func (e *Evaluator) spendOn(values ...record.Value) bool {
	steps := 0
	for _, v := range values {
		if kind := v.Kind(); kind == record.KindText || kind == record.KindBytes {
			steps += 1 + len(v)/bytesPerStep
		} else {
			steps += 1 + len(v.Raw()) // That is nothing for null, a boolean or an integer.
		}
	}
	return e.spend(steps)
}

// spendOnShape pays for finding out whether a value is a set, which passes over all its members.
func (e *Evaluator) spendOnShape(v record.Value) bool {
	return v.Kind() != record.KindMap || e.spend(len(v)/4)
}

func (e *Evaluator) end(err *api.Error) error {
	switch {
	case !e.spend(0):
		return invalid("this is too much work on a record of %d bytes: use fewer terms or actions, or smaller values", len(e.doc))
	case err != nil:
		return err
	}
	return nil
}

func invalid(format string, args ...any) *api.Error {
	return api.Errorf(api.Error_INVALID, format, args...)
}
