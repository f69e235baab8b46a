package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// bystanderRate is how many writes a second go to the other records, of which there are as many.
	bystanderRate = 500
	// settleTime lets new indexes get their leases.
	settleTime = 1500 * time.Millisecond
)

// table has one shard, whose record 0 is the hot one.
type table struct {
	client *client.Client
	name   string
	// The hot record has been incremented at least acknowledged times, and at most unknown times more.
	acknowledged, unknown int
}

func (t *table) create(ctx context.Context, indexes []*api.IndexDefinition) error {
	create := &api.CreateTable{Name: t.name, Key: []string{"id"}, Shards: 1}
	_, err := t.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}})
	for i := 0; err == nil && i < len(indexes); i++ {
		index := &api.CreateIndex{Name: &api.IndexName{Table: t.name, Index: fmt.Sprint("x", i)}, Definition: indexes[i]}
		_, err = t.client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: index}})
		for status := new(api.IndexStatusReply); err == nil && status.GetIndex().GetState() != api.Index_READY; {
			time.Sleep(20 * time.Millisecond)
			status, err = t.client.IndexStatus(ctx, index.Name)
		}
	}
	time.Sleep(settleTime)
	return err
}

// measure uses the first client for the other records, and the rest for the hot one.
func (t *table) measure(ctx context.Context, clients []*client.Client) error {
	others, crowd := clients[0], clients[1:]
	phase := func(name string, hotLoad load) float64 {
		var hot, bystanders tally
		var both sync.WaitGroup
		began, increment := time.Now(), t.increment(0)
		both.Go(func() { hotLoad(func(n int, done func()) { hot.send(crowd[n%len(crowd)], increment, done) }) })
		offer(bystanderRate)(func(n int, done func()) { bystanders.send(others, t.increment(1+n%bystanderRate), done) })
		both.Wait()
		t.acknowledged, t.unknown = t.acknowledged+len(hot.acknowledged), t.unknown+hot.failed
		rate := float64(len(hot.acknowledged)) / time.Since(began).Seconds()
		fmt.Printf("%-12s %-8s %6.0f a second, p99 %v; %d refused, p99 %v; %d failed; other keys: p99 %v, %d not acknowledged\n",
			t.name, name, rate, p99(hot.acknowledged), len(hot.refused), p99(hot.refused), hot.failed,
			p99(bystanders.acknowledged), len(bystanders.refused)+bystanders.failed)
		return rate
	}
	phase("calm", offer(10))
	capacity := phase("capacity", saturate)
	phase("tripled", offer(3*capacity))
	return t.checkCount(ctx)
}

func (t *table) increment(id int) *api.WriteRequest {
	return &api.WriteRequest{
		Table: t.name, Op: api.WriteRequest_UPDATE, Upsert: true, ReturnRecord: true,
		Key:     record.Doc(nil).With("id", record.Int(int64(id))),
		Fields:  record.Doc(nil).With("email", record.Text(fmt.Sprint(id, "@example.com"))),
		Actions: []*api.Action{{Op: api.Action_ADD, Path: expr.ParsePath("n"), Operand: expr.Value(record.Int(1))}},
	}
}

func (t *table) checkCount(ctx context.Context) error {
	reply, err := t.client.Get(ctx, &api.GetRequest{Table: t.name, Key: t.increment(0).Key})
	if err != nil {
		return err
	}
	v, _ := record.Doc(reply.Record).Get("n")
	if n, _ := v.Int(); int(n) < t.acknowledged || int(n) > t.acknowledged+t.unknown {
		return fmt.Errorf("the count is %d, after %d increments and %d in doubt", n, t.acknowledged, t.unknown)
	}
	return nil
}

// load makes numbered writes, each of which calls back when it has ended. It returns once all have.
type load func(write func(n int, done func()))

// saturate has each caller write again as soon as it has its answer.
func saturate(write func(n int, done func())) {
	var all sync.WaitGroup
	end := time.Now().Add(*duration)
	for n := range *callers {
		all.Go(func() {
			for answered := make(chan struct{}, 1); time.Now().Before(end); <-answered {
				write(n, func() { answered <- struct{}{} })
			}
		})
	}
	all.Wait()
}

// offer returns a load that writes at some rate, whatever the answers.
func offer(rate float64) load {
	return func(write func(n int, done func())) {
		var all sync.WaitGroup
		for n, began := 0, time.Now(); time.Since(began) < *duration; time.Sleep(time.Millisecond) {
			for due := int(time.Since(began).Seconds() * rate); n < due; n++ {
				all.Add(1)
				write(n, all.Done)
			}
		}
		all.Wait()
	}
}

// tally is how some writes ended, and how long they took.
type tally struct {
	mutex                 sync.Mutex
	acknowledged, refused []time.Duration
	failed                int
}

func (t *tally) send(c *client.Client, w *api.WriteRequest, done func()) {
	began := time.Now()
	ended := func(_ *api.WriteReply, err error) {
		t.add(err, time.Since(began))
		done()
	}
	if err := c.StartWrite(w, 0, ended); err != nil {
		ended(nil, err)
	}
}

func (t *tally) add(err error, took time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch refusal, _ := errors.AsType[*api.Error](err); {
	case err == nil:
		t.acknowledged = append(t.acknowledged, took)
	case refusal.GetCode() == api.Error_OVERLOADED:
		t.refused = append(t.refused, took)
	default:
		t.failed++
	}
}

func p99(waits []time.Duration) time.Duration {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100].Round(100 * time.Microsecond)
}
