package dispatch

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// An experiment: a call that has a connection to itself reads its own reply, so that no goroutine wakes another.
// The link's goroutine reads only while several calls wait. Nobody notices the end of an idle connection.
var callersRead = os.Getenv("LEDGERLINE_CALLERS_READ") != ""

// serve reads whenever the node owes an answer that no call is reading for.
func (c *connection) serve(ctx context.Context) error {
	for {
		c.clearInterrupt()
		owes, err := c.receive(nil, callersRead)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if err != nil || owes || !callersRead {
			continue
		}
		select {
		case <-c.summons:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// readFor returns once the inbox has an event, or the context or the connection has ended.
func (c *connection) readFor(ctx context.Context, in *inbox) {
	defer c.leave()
	in.reading.Store(c)
	defer in.reading.Store(nil)
	if ctx.Done() != nil {
		defer context.AfterFunc(ctx, in.interrupt)()
	}
	for c.clearInterrupt(); len(in.events) == 0 && ctx.Err() == nil; c.clearInterrupt() {
		if _, err := c.receive(in, false); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			c.hangUp(err)
			return
		}
	}
}

// leave ends a call's turn at reading.
func (c *connection) leave() {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	if c.taken = c.link.owes(); c.taken {
		c.summons <- struct{}{}
	}
}

func (c *connection) interrupt() {
	_ = c.conn.Socket().SetReadDeadline(time.Unix(1, 0))
	c.interrupted.Store(true)
}

func (c *connection) clearInterrupt() {
	if c.interrupted.Swap(false) {
		_ = c.conn.Socket().SetReadDeadline(time.Time{})
	}
}

// receive delivers one reply. With leave, it gives up the turn if nothing more is owed.
func (c *connection) receive(own *inbox, leave bool) (owes bool, _ error) {
	// Each reply has memory of its own, so a caller who keeps one keeps nobody else's alive.
	message, err := c.conn.Receive(MaxReplyBytes)
	if err != nil {
		return false, err
	}
	reply := &api.NativeReply{}
	if err := reply.UnmarshalVTUnsafe(message); err != nil {
		return false, err
	}
	clipRecords(reply)
	l, now := c.link, c.link.owner.timer.now()
	avoid := reply.Error.GetAvoid() && now-c.avoidedAt >= avoidGap
	if avoid {
		c.avoidedAt = now
	}
	l.mu.Lock()
	l.quietSince, l.pinged = now, false
	if l.suspect.Load() {
		l.suspect.Store(false)
	}
	in := l.waiting[reply.Id]
	delete(l.waiting, reply.Id)
	if owes = l.owes(); leave {
		c.taken = owes
	}
	l.mu.Unlock()
	if avoid {
		l.owner.avoid(l.node)
	}
	switch e := (event{node: l.node, id: reply.Id, reply: reply}); in {
	case nil:
	case own:
		in.events <- e
	default:
		in.post(e)
	}
	return owes, nil
}
