package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	firstBackoff = 20 * time.Millisecond
	maxBackoff   = 500 * time.Millisecond
	idleTimeout  = time.Minute

	// A receiver acknowledges a frame once both ackInterval and ackFrames have
	// passed since it last did; most pairs of a large cluster are nearly silent.
	// A sender that has waited patience for that, or for a welcome, hangs up.
	// Left to itself, TCP would take as long to notice that a partition has
	// healed as the partition had lasted.
	ackInterval = time.Second
	ackFrames   = 8
	patience    = 3 * time.Second
)

var errSilent = errors.New("it does not answer")

// runSender keeps a connection to the peer for as long as there are frames for it.
func (p *peer) runSender() {
	for backoff := firstBackoff; p.t.ctx.Err() == nil; {
		connected, err := p.connectAndSend()
		if connected {
			backoff = firstBackoff
		}
		if err != nil && p.t.ctx.Err() == nil {
			if backoff == firstBackoff {
				p.t.log.Info("no connection to a peer", "peer", p.id, "reason", err)
			}
			p.outbox.Discard()
			p.t.host.Disconnected(p.id)
			p.pause(backoff)
			backoff = min(2*backoff, maxBackoff)
			if p.awaitFrames() {
				continue
			}
		}
		// A frame may have come just now, from a sender that saw the flag still set.
		p.sending.Store(false)
		if p.outbox.Bytes() == 0 || !p.sending.CompareAndSwap(false, true) {
			return
		}
	}
}

func (p *peer) pause(backoff time.Duration) {
	select {
	case <-time.After(backoff/2 + rand.N(backoff/2)):
	case <-p.greeted:
	case <-p.t.ctx.Done():
	}
}

func (p *peer) awaitFrames() bool {
	for p.outbox.Bytes() == 0 {
		select {
		case <-p.outbox.Ready():
		case <-time.After(idleTimeout):
			return false
		case <-p.t.ctx.Done():
			return false
		}
	}
	return true
}

// connectAndSend runs one connection until it breaks, or until it is idle: then err is nil.
func (p *peer) connectAndSend() (connected bool, err error) {
	node := p.locate()
	if node == nil {
		return false, errors.New("its address is not known")
	}
	ctx, hangUp := context.WithCancelCause(p.t.ctx)
	defer hangUp(nil)
	defer func() {
		// Hanging up closes the socket, and the reason for that says more than its effect.
		if errors.Is(err, net.ErrClosed) {
			err = context.Cause(ctx)
		}
	}()
	watch := newWatchdog(func() { hangUp(errSilent) })
	defer watch.timer.Stop()

	l, s, err := p.t.dialer.openLink(ctx, node.Address)
	if err != nil {
		return false, err
	}
	if err := p.greet(l, node); err != nil {
		return false, err
	}
	watch.heard()

	var reader sync.WaitGroup
	defer reader.Wait()
	defer hangUp(nil)
	reader.Go(func() {
		for {
			if _, err := l.receive(0); err != nil {
				hangUp(err)
				return
			}
			watch.heard()
		}
	})
	return true, p.pump(ctx, &writer{link: l, socket: s, outbox: p.outbox, watch: watch})
}

// greet makes sure that the store at the other end is the one that was meant.
func (p *peer) greet(l *link, node *api.Node) error {
	self := p.t.Identity()
	if err := l.sendGreeting(&wire.Hello{From: self, Node: node.Id, Store: node.Store}); err != nil {
		return err
	}
	var welcome wire.Welcome
	if err := l.receiveGreeting(&welcome); err != nil {
		return err
	}
	cluster, found := welcome.Identity.GetCluster(), welcome.Identity.GetNode()
	switch {
	case cluster != 0 && cluster != self.Cluster:
		return fmt.Errorf("%s belongs to another cluster", node.Address)
	case found.GetName() != node.Name:
		return fmt.Errorf("%s is node %q", node.Address, found.GetName())
	case found.GetStore() != node.Store:
		// The newcomer may still be blank, and unable to join until the catalog's
		// replicas stop waiting for the store that it replaces.
		p.t.host.Replaced(p.id)
		return fmt.Errorf("%q has come back with another store", node.Name)
	case !welcome.Accepted:
		return errors.New("it takes no frames yet")
	}
	return nil
}

func (p *peer) pump(ctx context.Context, w *writer) error {
	p.writer.Store(w)
	defer p.writer.Store(nil)
	idle := time.NewTicker(idleTimeout)
	defer idle.Stop()
	for {
		if err := w.writeAll(); err != nil {
			return err
		}
		select {
		case <-p.outbox.Ready():
		case <-idle.C:
			if w.idle() {
				return nil
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// watchdog acts when the other end has owed an answer for too long.
type watchdog struct {
	mu        sync.Mutex
	timer     *time.Timer
	owed      bool
	lastHeard time.Time
	sent      int // writes since then, each of one frame or more
}

// newWatchdog starts with an answer owed: the welcome.
func newWatchdog(act func()) *watchdog {
	return &watchdog{timer: time.AfterFunc(patience, act), owed: true}
}

func (w *watchdog) sending() {
	w.mu.Lock()
	defer w.mu.Unlock()
	// The margin allows for the two clocks running at different rates.
	if w.sent++; !w.owed && w.sent >= ackFrames && time.Since(w.lastHeard) > ackInterval+ackInterval/10 {
		w.owed = true
		w.timer.Reset(patience)
	}
}

func (w *watchdog) heard() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	w.owed, w.lastHeard, w.sent = false, time.Now(), 0
}
