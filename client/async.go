package client

import (
	"context"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/dispatch"
)

// StartWrite is [Client.Write] without waiting: it sends the write, and calls back once with the result.
// The call is retried like any other, until its timeout. With 0 that is [Config.Timeout].
//
// The request must not change until the callback. That runs on the client's [Loop] if it has one, and otherwise on a
// goroutine that other calls need too, so it must not block or close the client. It may start further calls.
//
// A client has at most 65,536 such calls under way. Beyond that StartWrite returns an error, and does not call back.
func (c *Client) StartWrite(req *api.WriteRequest, timeout time.Duration, callback func(*api.WriteReply, error)) error {
	return c.data.StartWrite(callerWith(timeout), req, callback)
}

// StartGet is [Client.Get] without waiting, by the rules of [Client.StartWrite].
func (c *Client) StartGet(req *api.GetRequest, timeout time.Duration, callback func(*api.GetReply, error)) error {
	return c.data.StartGet(callerWith(timeout), req, callback)
}

// StartQuery is [Client.Query] without waiting, by the rules of [Client.StartWrite].
func (c *Client) StartQuery(req *api.QueryRequest, timeout time.Duration, callback func(*api.QueryReply, error)) error {
	return c.data.StartQuery(callerWith(timeout), req, callback)
}

func callerWith(timeout time.Duration) dispatch.Caller {
	return dispatch.Caller{Context: context.Background(), Timeout: timeout}
}

// Loop is an event loop for the clients that name it in [Config.Loop]. One goroutine calls [Loop.Turn] again and again,
// and all callbacks run there, one at a time. Their connections are read, and their calls are timed, only in those
// turns. So blocking calls from other goroutines work as long as the loop turns, and must never be made by the
// goroutine that turns it.
type Loop dispatch.Loop

// NewLoop returns a loop, which must be closed.
func NewLoop() (*Loop, error) {
	loop, err := dispatch.NewLoop()
	return (*Loop)(loop), err
}

// Turn waits until something has come, for some time at most, and runs the callbacks of the calls that have ended.
// It may return sooner. Its goroutine keeps a processor while it waits, so have GOMAXPROCS well above the number of loops.
func (l *Loop) Turn(wait time.Duration) { (*dispatch.Loop)(l).Turn(wait) }

// Close must follow that of the loop's clients, and its last turn. Callbacks that have not run by then never do.
func (l *Loop) Close() { (*dispatch.Loop)(l).Close() }
