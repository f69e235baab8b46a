// Package client_test holds the Go client to its promises on real nodes, and measures it.
package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/record"
)

var faults = []struct {
	name    string
	strike  func(*local.Cluster, int)
	recover func(*local.Cluster, int) error
}{
	{"killed", (*local.Cluster).Kill, (*local.Cluster).Restart},
	{"frozen", (*local.Cluster).Freeze, func(c *local.Cluster, i int) error { c.Thaw(i); return nil }},
}

type rig struct {
	testing.TB
	cluster *local.Cluster
	client  *client.Client
	lastID  atomic.Int64
	// With mayShed, an insert may be refused as overloaded, and shed counts those.
	mayShed bool
	shed    atomic.Int64
}

func newRig(t testing.TB, nodes, shards int, nodeFlags ...string) *rig {
	return rigOn(t, localtest.Start(t, local.Config{Nodes: nodes, Args: func(int) []string { return nodeFlags }}), shards)
}

func rigOn(t testing.TB, cluster *local.Cluster, shards int) *rig {
	r := &rig{TB: t, cluster: cluster}
	var err error
	if r.client, err = client.Dial(t.Context(), client.Config{Addresses: r.cluster.Addresses(), Timeout: time.Minute}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.client.Close() })
	if err := r.client.Table("t").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: shards}); err != nil {
		t.Fatal(err)
	}
	return r
}

func key(id int64) record.Doc { return record.Doc{}.With("id", record.Int(id)) }

// insert creates a new record. A second try that did not meet the first would fail its condition.
func (r *rig) insert() { r.inserts() }

func (r *rig) inserts() bool {
	_, err := r.client.Write(context.Background(), &api.WriteRequest{Table: "t", Fields: key(r.lastID.Add(1)), IfAbsent: true})
	if r.mayShed && errors.Is(err, client.ErrOverloaded) {
		r.shed.Add(1)
	} else if err != nil {
		r.Error(err)
	}
	return err == nil
}

func (r *rig) await(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("gave up waiting until %s", what)
		}
	}
}

// settle waits until every shard is whole, and led by the node that should lead it.
func (r *rig) settle() {
	r.Helper()
	r.check(localtest.Await(time.Minute, 20*time.Millisecond, func() error {
		status, err := r.client.Status(r.Context(), &api.StatusRequest{})
		if err != nil {
			return err
		}
		for _, s := range status.Shards {
			if int(s.HealthyReplicas) < len(s.Shard.Members) {
				return fmt.Errorf("a shard is not whole: %v", s)
			}
		}
		return localtest.LeadersHome(status)
	}))
}

// paced starts calls on schedule, however long earlier ones take, until the
// returned function is called. That gives their number and the longest wait.
func paced(perSecond int, call func()) (stop func() (calls int64, longest time.Duration)) {
	var (
		running sync.WaitGroup
		stopped atomic.Bool
		mu      sync.Mutex
		calls   int64
		longest time.Duration
	)
	// Workers are reused, or growing their stacks would cost more than the calls.
	idle := make(chan time.Time)
	work := func(began time.Time) {
		for ok := true; ok; began, ok = <-idle {
			call()
			waited := time.Since(began)
			mu.Lock()
			longest = max(longest, waited)
			mu.Unlock()
		}
	}
	running.Go(func() {
		defer close(idle)
		for began := time.Now(); !stopped.Load(); time.Sleep(time.Millisecond) {
			for now := time.Now(); float64(calls) < now.Sub(began).Seconds()*float64(perSecond); calls++ {
				select {
				case idle <- now:
				default:
					running.Go(func() { work(now) })
				}
			}
		}
	})
	return func() (int64, time.Duration) {
		stopped.Store(true)
		running.Wait()
		return calls, longest
	}
}

func TestNoWriteFailsOrRepeatsWhileNodesDo(t *testing.T) {
	// The writes keep coming however short of CPU the nodes are. So they get the manual's setting for throttled
	// machines, and any refusal that is left is the faults' doing.
	newRig(t, 3, 12, "--shed-after", "2s").writeThroughFaults()
}

// Without the race detector these writes need little CPU, so the nodes keep their defaults and may refuse none.
func TestAFailoverWithDefaultAdmissionRefusesNoWrite(t *testing.T) {
	rigOn(t, localtest.Start(t, local.Config{Nodes: 3, Binary: localtest.PlainBinary(t)}), 12).writeThroughFaults()
}

// Nodes that are short of CPU rightly refuse writes by default. Those must leave no record, and all others must succeed.
func TestAFailoverWithDefaultAdmissionAtWorstShedsWrites(t *testing.T) {
	r := newRig(t, 3, 12)
	r.mayShed = true
	r.writeThroughFaults()
	t.Logf("%d of %d writes were shed", r.shed.Load(), r.lastID.Load())
}

func (r *rig) writeThroughFaults() {
	t := r.TB
	stop := sync.OnceValues(paced(300, r.insert))
	defer stop()
	for node, fault := range faults {
		r.settle()
		fault.strike(r.cluster, node)
		for range 100 {
			r.await("a write is taken", r.inserts)
		}
		if err := fault.recover(r.cluster, node); err != nil {
			t.Fatal(err)
		}
	}
	r.settle()
	stop()
	found := int64(0)
	for _, err := range r.client.Table("t").Scan(t.Context()) {
		if found++; err != nil {
			t.Fatal(err)
		}
	}
	if written := r.lastID.Load() - r.shed.Load(); found != written {
		t.Errorf("wrote %d records, and found %d", written, found)
	}
}

// BenchmarkFailover reports the longest that any write waits when one of nine
// nodes fails. Run it with -benchtime 9x -v, to strike each once.
func BenchmarkFailover(b *testing.B) {
	const rate = 3000
	for _, fault := range faults {
		b.Run(fault.name, func(b *testing.B) {
			r := newRig(b, 9, 300)
			var worst time.Duration
			for node := 0; b.Loop(); node = (node + 1) % 9 {
				r.settle()
				stop := paced(rate, r.insert)
				time.Sleep(time.Second)
				_, before := stop()
				stop = paced(rate, r.insert)
				time.Sleep(200 * time.Millisecond)
				fault.strike(r.cluster, node)
				time.Sleep(1500 * time.Millisecond)
				_, longest := stop()
				b.Logf("node %d: %v, against %v before", node, longest.Round(time.Millisecond), before.Round(time.Millisecond))
				worst = max(worst, longest)
				if err := fault.recover(r.cluster, node); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(worst.Milliseconds()), "ms-longest-wait")
		})
	}
}

// BenchmarkCallCost reports this process's CPU time for each read, spread over nine nodes.
func BenchmarkCallCost(b *testing.B) {
	r := newRig(b, 9, 36)
	const records = 1000
	for range records {
		r.insert()
	}
	cpu := func() time.Duration {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, rate := range []int{12_000, 200_000} {
		b.Run(fmt.Sprint(rate, "_per_second"), func(b *testing.B) {
			for b.Loop() {
				before := cpu()
				stop := paced(rate, func() {
					if _, err := r.client.Get(context.Background(), &api.GetRequest{Table: "t", Key: key(1 + rand.Int64N(records))}); err != nil {
						b.Error(err)
					}
				})
				time.Sleep(3 * time.Second)
				calls, _ := stop()
				b.ReportMetric(float64(cpu()-before)/float64(calls)/1000, "µs-cpu/call")
			}
		})
	}
}
