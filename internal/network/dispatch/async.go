package dispatch

import (
	"cmp"
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Nearly every call is one try and its reply. An asynchronous call needs no goroutine for that: its caller sends the
// try, and whoever reads the reply ends the call. When anything else happens to it, such as a redirect, a timeout or a
// change of the catalog, it gets a goroutine and goes on exactly as a blocking call would. So retries are written once.

// maxStarted bounds a dispatcher's asynchronous calls, and with them their goroutines and a loop's queue.
const maxStarted = 1 << 16

// StartWrite is Write without waiting. A timeout of 0 is the default one. The callback is called once,
// and never from within StartWrite. Until then the request must not change.
func (d *Dispatcher) StartWrite(req *api.WriteRequest, timeout time.Duration, callback func(*api.WriteReply, error)) error {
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
	k.begin(writeLocator(req), now, timeout, func(reply *api.NativeReply, lent *loan, err error) {
		if err != nil && len(req.RequestId) == 0 && d.heedClock(err) {
			go callAside(d, d.Write, req, now, timeout, callback)
		} else {
			d.callBack(lent, func() { callback(reply.GetWrite(), err) })
		}
	})
	return nil
}

// StartGet is to Get as StartWrite is to Write.
func (d *Dispatcher) StartGet(req *api.GetRequest, timeout time.Duration, callback func(*api.GetReply, error)) error {
	if err := d.admit(); err != nil {
		return err
	}
	k := d.newCall()
	k.request.Get = req
	k.begin(getLocator(req), time.Now(), timeout, func(reply *api.NativeReply, lent *loan, err error) {
		d.callBack(lent, func() { callback(reply.GetGet(), err) })
	})
	return nil
}

// StartQuery is to Query as StartWrite is to Write.
func (d *Dispatcher) StartQuery(req *api.QueryRequest, timeout time.Duration, callback func(*api.QueryReply, error)) error {
	if err := d.admit(); err != nil {
		return err
	}
	if countsAllPages(req) {
		go callAside(d, d.Query, req, time.Now(), timeout, callback)
		return nil
	}
	k, q := d.newCall(), &query{owner: d, request: req}
	k.request.Query = req
	k.begin(q.locate, time.Now(), timeout, func(reply *api.NativeReply, lent *loan, err error) {
		d.callBack(lent, func() { callback(q.answered(reply, err)) })
	})
	return nil
}

// admit counts an asynchronous call until callBack has run its callback.
func (d *Dispatcher) admit() *api.Error {
	if d.started.Add(1) <= maxStarted {
		return nil
	}
	d.started.Add(-1)
	return api.Errorf(api.Error_OVERLOADED, "this client has %d calls under way; start fewer at once", maxStarted)
}

// ended is an asynchronous call whose callback has yet to run.
type ended struct {
	owner    *Dispatcher
	callback func()
	lent     *loan
}

func (e ended) run() {
	e.owner.started.Add(-1)
	e.callback()
	e.lent.giveBack()
}

func (d *Dispatcher) callBack(lent *loan, callback func()) {
	if e := (ended{d, callback, lent}); d.config.Loop != nil {
		d.config.Loop.post(e)
	} else {
		e.run()
	}
}

// callAside makes a blocking call in place of an asynchronous one that began at some time.
func callAside[Request, Reply any](
	d *Dispatcher, call func(context.Context, Request) (Reply, error), req Request,
	began time.Time, timeout time.Duration, callback func(Reply, error),
) {
	ctx, cancel := context.WithDeadline(context.Background(), began.Add(cmp.Or(timeout, d.config.Timeout)))
	defer cancel()
	reply, err := call(ctx, req)
	d.callBack(nil, func() { callback(reply, err) })
}

// begin is do without waiting. The goroutines that it may start, here or later, belong to the call and end with it.
func (k *call) begin(
	locate locator, now time.Time, timeout time.Duration, callback func(*api.NativeReply, *loan, error),
) {
	ctx, d := context.Background(), k.owner
	k.prepare(locate, now, cmp.Or(timeout, d.config.Timeout))
	view := d.View()
	found, err := k.locateBy(view)
	if err != nil || k.tooLarge() {
		go func() { k.conclude(k.run(ctx), callback) }()
		return
	}
	k.callback = callback
	defer k.lockAndStart(ctx, found, k.request.Write.GetRetry()).unlock()
	// A copy that was adopted before the router had this call has not woken it.
	if k.done || view != d.catalog.view.Load() {
		k.nudge()
	}
}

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
func (k *call) attend(done bool) { k.conclude(k.await(context.Background(), done), k.callback) }

// conclude releases an asynchronous call that has ended, and passes its result on.
func (k *call) conclude(failure *api.Error, callback func(*api.NativeReply, *loan, error)) {
	var lent *loan
	if failure == nil { // An error may point into the last reply, and callers keep errors.
		lent = k.lent
	}
	reply, err := k.result(context.Background(), failure)
	callback(reply, lent, err)
}
