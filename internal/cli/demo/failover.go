package demo

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const (
	shoppers = 16
	// The shoppers are at work for this long before the kill, and after it.
	beforeKill = 300 * time.Millisecond
	afterKill  = 1200 * time.Millisecond
	// victim is not the node that the printed commands name.
	victim = 1
)

// takings is what the shoppers saw.
type takings struct {
	mu      sync.Mutex
	orders  []int64
	slowest time.Duration
	slowed  atomic.Int64
}

func (t *tour) failover(ctx context.Context) error {
	var (
		seen takings
		next atomic.Int64
	)
	next.Store(time.Now().UnixMicro())
	until := time.Now().Add(beforeKill + afterKill)
	group, shopping := errgroup.WithContext(ctx)
	for range shoppers {
		group.Go(func() (err error) {
			for err == nil && time.Now().Before(until) {
				err = t.shop(shopping, next.Add(1), &seen)
			}
			return err
		})
	}
	time.Sleep(beforeKill)
	node := t.cluster.Nodes()[victim]
	t.say("%d shoppers are logging in and ordering.  kill -9 %d  (node %s)", shoppers, node.PID, node.Name)
	t.cluster.Kill(victim)
	if err := group.Wait(); err != nil {
		return fmt.Errorf("a request failed while node %s was down: %w", node.Name, err)
	}
	count := humanize.Comma(int64(len(seen.orders)))
	t.good("%s logins and as many orders, and none failed; the longest wait was %s", count, took(seen.slowest))
	if n := seen.slowed.Load(); n > 0 {
		t.say("This machine could not keep up: %d times an order was told to wait, and was sent again.", n)
	}

	if err := quillmart.Each(ctx, int64(len(seen.orders)), func(ctx context.Context, i int64) error {
		_, err := t.client.Table(quillmart.Orders).Get(ctx, client.Fields{"id": seen.orders[i]}, &order{})
		return err
	}, nil); err != nil {
		return fmt.Errorf("reading back an acknowledged order: %w", err)
	}
	t.good("Read all %s orders back from the two nodes that are left", count)
	return t.revive(ctx, node.Name)
}

func (t *tour) revive(ctx context.Context, name string) error {
	began := time.Now()
	if err := t.cluster.Restart(victim); err != nil {
		return err
	}
	for ; time.Since(began) < timeout; time.Sleep(50 * time.Millisecond) {
		status, err := t.client.Status(ctx, &api.StatusRequest{})
		if err != nil {
			return err
		}
		if len(status.Problems) == 0 {
			t.good("Started %s again, and all is well after %s", name, took(time.Since(began)))
			return nil
		}
	}
	t.say("Started %s again. It is still catching up.", name)
	return nil
}

// shop logs one buyer in and places one order.
func (t *tour) shop(ctx context.Context, id int64, seen *takings) error {
	placed := t.data.NewOrder(id, 1+id%t.data.Merchants)
	began := time.Now()
	if err := t.logIn(ctx, placed.Buyer); err != nil {
		return err
	}
	loggedIn := time.Now()
	// The shoppers never pause, so on a small machine they may be told to.
	refusals, err := untilTaken(func() error {
		_, err := t.client.Table(quillmart.Orders).Put(ctx, placed.Doc())
		return err
	})
	seen.slowed.Add(refusals)
	if err != nil {
		return err
	}
	waited := max(loggedIn.Sub(began), time.Since(loggedIn))
	seen.mu.Lock()
	defer seen.mu.Unlock()
	seen.orders, seen.slowest = append(seen.orders, id), max(seen.slowest, waited)
	return nil
}

// untilTaken repeats a write for as long as the cluster says to slow down, and returns how often it did.
func untilTaken(write func() error) (refusals int64, _ error) {
	for began := time.Now(); ; refusals++ {
		err := write()
		refusal, _ := errors.AsType[*api.Error](err)
		if refusal.GetCode() != api.Error_OVERLOADED || time.Since(began) > timeout {
			return refusals, err
		}
		time.Sleep(time.Duration(refusal.RetryAfterMs) * time.Millisecond)
	}
}
