package dispatch

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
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
	k.setWrite(req, id)
	k.begin(c, now, asked{write: req, onWrite: callback})
	return nil
}

// StartGet is to Get as StartWrite is to Write.
func (d *Dispatcher) StartGet(c Caller, req *api.GetRequest, callback func(*api.GetReply, error)) error {
	if err := d.admit(); err != nil {
		return err
	}
	k := d.newCall()
	k.request.Get = req
	k.begin(c, time.Now(), asked{onGet: callback})
	return nil
}

// StartQuery is to Query as StartWrite is to Write.
func (d *Dispatcher) StartQuery(c Caller, req *api.QueryRequest, callback func(*api.QueryReply, error)) error {
	if err := d.admit(); err != nil {
		return err
	}
	if countsAllPages(req) {
		go callAside(d, c, d.Query, req, time.Now(), callback)
		return nil
	}
	k := d.newCall()
	k.request.Query = req
	k.begin(c, time.Now(), asked{query: query{owner: d, request: req}, onQuery: callback})
	return nil
}

// admit counts an asynchronous call until callBack has run its callback.
func (d *Dispatcher) admit() *api.Error {
	d.parts.Load().Fetch()
	if d.started.Add(1) <= maxStarted {
		return nil
	}
	d.started.Add(-1)
	return api.Errorf(api.Error_OVERLOADED, "this client has %d calls under way; start fewer at once", maxStarted)
}

// asked is what an asynchronous call keeps of its start. It has exactly one of the callbacks.
// These are fields and not closures, since those would be most of a call's garbage.
type asked struct {
	// write is the caller's own, whose id and Retry never change.
	write   *api.WriteRequest
	onWrite func(*api.WriteReply, error)
	onGet   func(*api.GetReply, error)
	query   query
	onQuery func(*api.QueryReply, error)
}

// findShard is the call's locator.
func (k *call) findShard(view *topology.View) (target, error) {
	switch {
	case k.locator != nil:
		return k.locator(view)
	case k.asked.write != nil:
		return writeLocator(k.asked.write)(view)
	case k.request.Get != nil:
		return getLocator(k.request.Get)(view)
	}
	return k.asked.query.locate(view)
}

// ended is an asynchronous call whose callback has yet to run.
type ended struct {
	owner *Dispatcher
	asked
	reply *api.NativeReply
	lent  *loan
	err   error
	// aside, unless nil, runs the callback of a call that was made as a blocking one.
	aside func()
}

func (e *ended) run() {
	e.owner.started.Add(-1)
	switch {
	case e.aside != nil:
		e.aside()
	case e.onWrite != nil:
		e.onWrite(e.reply.GetWrite(), e.err)
	case e.onGet != nil:
		e.onGet(e.reply.GetGet(), e.err)
	default:
		e.onQuery(e.query.answered(e.reply, e.err))
	}
	e.lent.giveBack()
}

func (d *Dispatcher) callBack(e ended) {
	if e.owner = d; d.config.Loop != nil {
		d.config.Loop.post(e)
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
	d.callBack(ended{aside: func() { callback(reply, err) }})
}

// begin is do without waiting. The goroutines that it may start, here or later, belong to the call and end with it.
func (k *call) begin(c Caller, now time.Time, a asked) {
	ctx, d := c.Context, k.owner
	k.caller, k.asked, k.began = c, a, now
	k.prepare(ctx, nil, now, d.deadlineOf(c, now))
	view := d.View()
	found, err := k.locateBy(view)
	if err != nil || k.tooLarge() {
		go func() { k.conclude(k.run(ctx)) }()
		return
	}
	k.detached = true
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
func (k *call) attend(done bool) { k.conclude(k.await(k.caller.Context, done)) }

// conclude releases an asynchronous call that has ended, and passes its result on.
func (k *call) conclude(failure *api.Error) {
	var lent *loan
	if failure == nil { // An error may point into the last reply, and callers keep errors.
		lent = k.lent
	}
	d, c, a, began := k.owner, k.caller, k.asked, k.began
	c.Task.Watch(nil)
	reply, err := k.result(c.Context, failure)
	if err != nil && a.write != nil && len(a.write.RequestId) == 0 && d.heedClock(err) {
		go callAside(d, c, d.Write, a.write, began, a.onWrite)
		return
	}
	d.callBack(ended{asked: a, reply: reply, lent: lent, err: err})
}
