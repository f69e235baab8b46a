package dispatch

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

// Nearly every call is one try and its reply. An asynchronous call needs no goroutine for that: its caller sends the
// try, and whoever reads the reply ends the call. When anything else happens to it, such as a redirect, a timeout or a
// change of the catalog, it gets a goroutine and goes on exactly as a blocking call would. So retries are written once.

// maxStarted bounds a dispatcher's asynchronous calls, and with them their goroutines and a loop's queue.
const maxStarted = 1 << 16

// Caller is who starts an asynchronous call.
type Caller struct {
	// Context has the call's account. If Timeout is 0, it also gives the deadline as it does to a blocking call.
	Context context.Context
	Timeout time.Duration
	// Task, unless nil, tells the call when the context ends.
	Task *task.Task
}

func (d *Dispatcher) deadlineOf(c Caller, now time.Time) time.Time {
	if c.Timeout != 0 {
		return now.Add(c.Timeout)
	}
	return d.Deadline(c.Context, now)
}

// StartWrite is Write without waiting. The callback is called once, and never from within StartWrite.
// Until then the request must not change.
func (d *Dispatcher) StartWrite(c Caller, req *api.WriteRequest, callback func(*api.WriteReply, error)) error {
	if err := d.admit(); err != nil && req.Retry {
		return err.InDoubt()
	} else if err != nil {
		return err
	}
	k, id, now := d.newCall(), req.RequestId, time.Now()
	if len(id) == 0 {
		k.id = drawID(d.TimeForIDs())
		id = k.id[:]
	}
	k.setOwnWrite(req, id)
	k.begin(c, now, onWrite(callback))
	return nil
}

// StartGet is to Get as StartWrite is to Write.
func (d *Dispatcher) StartGet(c Caller, req *api.GetRequest, callback func(*api.GetReply, error)) error {
	if err := d.admit(); err != nil {
		return err
	}
	k := d.newCall()
	k.request.Get = req
	k.begin(c, time.Now(), onGet(callback))
	return nil
}

// StartQuery is to Query as StartWrite is to Write.
func (d *Dispatcher) StartQuery(c Caller, req *api.QueryRequest, callback func(*api.QueryReply, error)) error {
	if err := d.admit(); err != nil {
		return err
	}
	if countsAllPages(req) || d.wouldLoseInexact(req) {
		go callAside(d, c, d.Query, req, time.Now(), callback)
		return nil
	}
	k := d.newCall()
	k.setQuery(req)
	k.begin(c, time.Now(), onQuery(callback))
	return nil
}

// admit counts an asynchronous call until callBack has run its callback.
func (d *Dispatcher) admit() *api.Error {
	if d.started.Add(1) <= maxStarted {
		return nil
	}
	d.started.Add(-1)
	cause.Process.Refuse(cause.Unknown, cause.CallerRequests)
	return api.Errorf(api.Error_OVERLOADED, "this client has %d calls under way; start fewer at once", maxStarted)
}

// callback is the caller's function. Each kind picks its part of the reply, which a closure would need an allocation for.
type callback interface {
	call(*api.NativeReply, error)
}

type (
	onWrite func(*api.WriteReply, error)
	onGet   func(*api.GetReply, error)
	onQuery func(*api.QueryReply, error)
	// onEnd has its result already.
	onEnd func()
)

func (f onWrite) call(reply *api.NativeReply, err error) { f(reply.GetWrite(), err) }
func (f onGet) call(reply *api.NativeReply, err error)   { f(reply.GetGet(), err) }
func (f onQuery) call(reply *api.NativeReply, err error) { f(reply.GetQuery(), err) }
func (f onEnd) call(*api.NativeReply, error)             { f() }

// ended is an asynchronous call whose callback has yet to run.
type ended struct {
	owner    *Dispatcher
	callback callback
	reply    *api.NativeReply
	lent     *loan
	err      error
}

func (e ended) run() {
	e.owner.started.Add(-1)
	e.callback.call(e.reply, e.err)
	e.lent.giveBack()
}

func (e ended) callBack() {
	if loop := e.owner.config.Loop; loop != nil {
		loop.post(e)
	} else {
		e.run()
	}
}

// callAside makes a blocking call in place of an asynchronous one that began at some time.
func callAside[Request, Reply any](
	d *Dispatcher, c Caller, call func(context.Context, Request) (Reply, error), req Request,
	began time.Time, callback func(Reply, error),
) {
	// This goroutine may wait, and must leave the caller's task alone.
	ctx, cancel := context.WithDeadline(task.NewContext(c.Context, nil), d.deadlineOf(c, began))
	defer cancel()
	reply, err := call(ctx, req)
	ended{owner: d, callback: onEnd(func() { callback(reply, err) })}.callBack()
}

// begin is do without waiting. The goroutines that it may start, here or later, belong to the call and end with it.
func (k *call) begin(c Caller, now time.Time, then callback) {
	ctx, d := c.Context, k.owner
	k.caller, k.began = c, now
	k.prepare(ctx, nil, now, d.deadlineOf(c, now))
	view := d.View()
	found, err := k.locateBy(view)
	if err != nil || k.tooLarge() {
		go func() { k.conclude(k.run(ctx), then) }()
		return
	}
	k.callback = then
	defer k.lockAndStart(ctx, found, k.request.Write.GetRetry()).unlock()
	c.Task.Watch(k) // Nobody can end the call before the stripe is unlocked.
	// A copy that was adopted before the router had this call has not woken it.
	if k.done || view != d.catalog.view.Load() {
		k.nudge()
	}
}

// ContextEnded gives the call a goroutine, which finds that out.
func (k *call) ContextEnded() { k.nudge() }

// tell passes an event to the call's goroutine, and starts that if there is none. It may be called under any lock.
func (k *call) tell(e event) {
	if k.unattended.CompareAndSwap(true, false) {
		go func() { k.attend(k.take(e)) }()
	} else {
		k.events <- e
	}
}

// replied is tell for one who holds no lock, and can therefore end the call on the spot.
func (k *call) replied(e event) {
	switch {
	case !k.unattended.CompareAndSwap(true, false):
		k.events <- e
	case k.take(e):
		k.attend(true)
	default:
		go k.attend(false)
	}
}

// attend sees an asynchronous call to its end.
func (k *call) attend(done bool) { k.conclude(k.await(k.caller.Context, done), k.callback) }

// conclude releases an asynchronous call that has ended, and passes its result on.
func (k *call) conclude(failure *api.Error, then callback) {
	d, c, write, began := k.owner, k.caller, k.given, k.began
	e := ended{owner: d, callback: then}
	if failure == nil { // An error may point into the last reply, and callers keep errors.
		e.lent = k.lent
	}
	c.Task.Watch(nil)
	e.reply, e.err = k.result(c.Context, failure)
	if e.err != nil && write != nil && len(write.RequestId) == 0 && d.heedClock(e.err) {
		go callAside(d, c, d.Write, write, began, then.(onWrite))
	} else {
		e.callBack()
	}
}
