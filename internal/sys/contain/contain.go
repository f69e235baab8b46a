// Package contain keeps a bug that one request meets from stopping a node, or whoever found it could stop them all.
//
// It is for code that has no state to leave half changed: the front ends, and the functions that work out what a caller's
// bytes mean. A panic anywhere else still ends the process, since a shard that went on after one might answer wrongly.
package contain

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/invariant"
)

// On says whether panics are contained. They are not where invariants are checked, so that tests and fuzzers still find them.
var On atomic.Bool

func init() { On.Store(!invariant.On) }

// loggedAt is the second of the last stack in the log, which gets no more than one in each.
var loggedAt atomic.Int64

// Panic must be deferred itself. It ends a panic, logs it, and tells met.
func Panic(met func(error)) {
	if !On.Load() {
		return
	}
	cause := recover()
	if cause == nil {
		return
	}
	if now := time.Now().Unix(); loggedAt.Swap(now) != now {
		slog.Error("a request has met a bug, and the node goes on; please report this", "panic", cause, "stack", string(debug.Stack()))
	}
	met(fmt.Errorf("this request has met a bug in Ledgerline, which the log describes: %v", cause))
}

// As returns a met that sets a function's error.
func As(err *error) func(error) { return func(cause error) { *err = cause } }
