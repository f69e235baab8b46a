// Package task lets one handler serve a call either on a goroutine, where it may wait, or on an event loop,
// where it must not.
//
// The handler gets its task from the context. On a goroutine there is none, and the methods of a nil Task run their
// functions at once. On a loop they queue them as steps, which run in the same order once the handler has returned.
// So whatever follows a function that may have queued a step must itself be given to Then.
//
// A handler that meets something rare need not be written in steps. For as long as it has had no effect it may
// decline the call, which is then served anew on a goroutine. journal/speed/http-on-loops.md has the alternatives.
package task

import (
	"context"
	"slices"
	"sync"

	"github.com/ledgerline/ledgerline/internal/sys/invariant"
)

// Owner is the server that a task belongs to.
type Owner interface {
	// Guard runs a step, and reports false if that has panicked.
	Guard(step func()) (ok bool)
	// Offload has a goroutine run work that may wait. It does not wait itself.
	Offload(work func())
	// End follows the last step. The task may then be used for another call.
	End(Outcome)
}

// Outcome says how a call has gone so far.
type Outcome uint8

// Once a call is declined or has failed, only the steps of Then still run, so that they give back what it holds.
// The owner must drop any reply that they write.
const (
	Served Outcome = iota
	Declined
	Failed
)

type kind uint8

const (
	plain kind = iota
	blocking
	awaiting
)

type step struct {
	run  func()
	kind kind
}

// Task is one call at a time. It belongs to whoever runs its present step, and only Interrupt is for others.
type Task struct {
	Owner Owner

	// steps are those that are left. The first `added` of them were queued by the step that is running.
	steps []step
	added int
	// awaited says that the call may have had an effect, and so must not be served anew.
	onLoop, awaited bool
	outcome         Outcome

	mu      sync.Mutex
	watcher Watcher
}

type key struct{}

// NewContext returns a context for the calls that a task serves.
func NewContext(ctx context.Context, t *Task) context.Context {
	return context.WithValue(ctx, key{}, t)
}

// Of returns a call's task, which is nil unless the call began on a loop.
func Of(ctx context.Context) *Task {
	t, _ := ctx.Value(key{}).(*Task)
	return t
}

// MayWait asserts that a call is not on a loop.
func MayWait(ctx context.Context) {
	invariant.Check(!invariant.On || !Of(ctx).OnLoop(), "no call waits on a loop")
}

// Begin runs a call's handler on a loop.
func (t *Task) Begin(handler func()) {
	t.awaited, t.outcome = false, Served
	t.Resume(handler)
}

// OnLoop reports whether the running step must not wait.
func (t *Task) OnLoop() bool { return t != nil && t.onLoop }

// Outcome is Served for a nil task.
func (t *Task) Outcome() Outcome {
	if t == nil {
		return Served
	}
	return t.outcome
}

// Then runs a function that does not wait, after the steps that the running one has queued.
func (t *Task) Then(f func()) {
	if t == nil || t.added == 0 {
		f()
	} else {
		t.add(plain, f)
	}
}

// Block is Then for a function that may wait, or that takes long.
func (t *Task) Block(f func()) {
	if t.OnLoop() {
		t.add(blocking, f)
	} else {
		t.Then(f)
	}
}

// Await queues a step that starts something, whose end must call Resume once. It is only for a task that is OnLoop.
func (t *Task) Await(start func()) { t.add(awaiting, start) }

// Resume runs a function and then the remaining steps. It never waits, so any loop may call it.
func (t *Task) Resume(f func()) {
	t.onLoop, t.added = true, 0
	t.add(plain, f)
	t.proceed()
}

// Decline precedes a wait that is not written as a step. If it reports true, the caller must return some error
// instead of waiting, and the call is served anew on a goroutine.
func (t *Task) Decline() bool {
	if !t.OnLoop() {
		return false
	}
	invariant.Check(!t.awaited, "a call that may have had an effect waits only in steps")
	if t.awaited {
		t.outcome = Failed
	} else if t.outcome == Served {
		t.outcome = Declined
	}
	return true
}

func (t *Task) add(k kind, f func()) {
	t.steps = slices.Insert(t.steps, t.added, step{f, k})
	t.added++
}

func (t *Task) proceed() {
	for len(t.steps) > 0 {
		next := t.steps[0]
		dropped := next.kind != plain && t.outcome != Served
		if next.kind == blocking && t.onLoop && !dropped {
			t.onLoop = false
			t.Owner.Offload(t.proceed)
			return
		}
		t.steps, t.added = slices.Delete(t.steps, 0, 1), 0
		if dropped {
			continue
		}
		t.awaited = t.awaited || next.kind == awaiting
		if !t.Owner.Guard(next.run) {
			t.outcome = Failed
		} else if next.kind == awaiting {
			return // The task now belongs to whoever resumes it, which may have happened already.
		}
	}
	t.Owner.End(t.outcome)
}

// A Watcher is what a task awaits. It has no goroutine that could see the call's context end, so it must be told.
type Watcher interface {
	// ContextEnded must not wait.
	ContextEnded()
}

// Watch says whom Interrupt tells from now on, if anybody. It does nothing for a nil task.
func (t *Task) Watch(w Watcher) {
	if t != nil {
		t.mu.Lock()
		t.watcher = w
		t.mu.Unlock()
	}
}

// Interrupt is called by the owner once the call's context has ended.
func (t *Task) Interrupt() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.watcher != nil {
		t.watcher.ContextEnded()
	}
}
