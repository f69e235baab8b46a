package metrics

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// bucketsMs is finest around the limits of 10 ms for lookups and 25 ms for writes.
var bucketsMs = [...]float64{0.25, 0.5, 1, 2, 3, 5, 7.5, 10, 15, 25, 50, 100, 250, 1000, 5000, math.Inf(1)}

// minWindow keeps heartbeats that come close together from measuring noise.
const minWindow = 700 * time.Millisecond

type op int

const (
	write op = iota
	get
	scan
	query
	transact
	transactGet
	// These are bulk work, or wait on purpose, so they are no part of the Traffic.
	changes
	load
	bulkWrite
	ops
)

var opNames = [ops]string{"write", "get", "scan", "query", "transact", "transact_get", "changes", "load", "bulk_write"}

// Requests times the requests that clients make of this node's shards.
type Requests struct {
	durations *prometheus.HistogramVec
	errors    *prometheus.CounterVec
	failures  prometheus.Counter
	invalid   atomic.Uint64 // writes
	byOp      [ops]prometheus.Histogram
	// Times are counted from epoch, which reads only the monotonic clock.
	epoch time.Time

	// Only Traffic uses these.
	last    totals
	traffic *api.Traffic
}

// NewRequests returns metrics that have counted nothing.
func NewRequests() *Requests {
	var bounds []float64
	for _, ms := range bucketsMs {
		bounds = append(bounds, ms/1000)
	}
	r := &Requests{
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ledgerline_request_duration_seconds", Help: "From a request's arrival at this node to its reply.", Buckets: bounds,
		}, []string{"op"}),
		errors: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "ledgerline_request_errors_total", Help: "Requests answered with an error, of any kind.",
		}, []string{"op", "code"}),
		failures: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "ledgerline_request_failures_total", Help: "Requests that were overloaded, unavailable, not current or of unknown outcome.",
		}),
		epoch: time.Now(),
	}
	for o, name := range opNames {
		r.byOp[o] = r.durations.WithLabelValues(name).(prometheus.Histogram)
	}
	return r
}

// Timer is one request in progress.
type Timer struct {
	requests *Requests
	op       op
	start    time.Duration
}

// Start begins to time a request. It is on the hot path, and does not allocate.
func (r *Requests) Start(req *wire.Request) Timer {
	t := Timer{requests: r, op: query, start: time.Since(r.epoch)}
	switch req.Op.(type) {
	case *wire.Request_Write:
		t.op = write
	case *wire.Request_Get:
		t.op = get
	case *wire.Request_Scan:
		t.op = scan
	case *wire.Request_Transact:
		t.op = transact
	case *wire.Request_TransactGet:
		t.op = transactGet
	case *wire.Request_Changes:
		t.op = changes
	case *wire.Request_Load:
		t.op = load
	case *wire.Request_BulkWrite:
		t.op = bulkWrite
	}
	return t
}

// Stop counts the request, with its error or nil.
func (t Timer) Stop(err *api.Error) {
	r := t.requests
	if err != nil {
		r.errors.WithLabelValues(opNames[t.op], codeNames[err.Code]).Inc()
	}
	switch err.GetCode() {
	case api.Error_NOT_LEADER, api.Error_SHARD_GONE:
		return // It is counted where it is served.
	case api.Error_OVERLOADED, api.Error_UNAVAILABLE, api.Error_NOT_CURRENT, api.Error_OUTCOME_UNKNOWN:
		r.failures.Inc()
	case api.Error_INVALID:
		if t.op == write || t.op == transact {
			r.invalid.Add(1)
		}
	default:
	}
	r.byOp[t.op].Observe((time.Since(r.epoch) - t.start).Seconds())
}

var codeNames = func() map[api.Error_Code]string {
	names := map[api.Error_Code]string{}
	for code := range api.Error_Code_name {
		names[api.Error_Code(code)] = api.Error_Code(code).Name()
	}
	return names
}()

// totals are the counts since the start, with cumulative buckets.
type totals struct {
	at            time.Duration
	reads, writes [len(bucketsMs)]uint64
	failures      float64
	invalid       uint64
}

// Traffic returns the rates since about its last call, or nil if there were no
// requests. It is for one goroutine.
func (r *Requests) Traffic() *api.Traffic {
	if time.Since(r.epoch)-r.last.at < minWindow {
		return r.traffic
	}
	now, last := r.totals(), r.last
	r.last, r.traffic = now, nil
	if now.reads != last.reads || now.writes != last.writes {
		seconds := (now.at - last.at).Seconds()
		r.traffic = &api.Traffic{
			Reads:             latencies(now.reads[:], last.reads[:], seconds),
			Writes:            latencies(now.writes[:], last.writes[:], seconds),
			FailuresPerSecond: float32((now.failures - last.failures) / seconds),

			InvalidWritesPerSecond: float32(float64(now.invalid-last.invalid) / seconds),
		}
	}
	return r.traffic
}

func (r *Requests) totals() totals {
	t := totals{at: time.Since(r.epoch), failures: read(r.failures).GetCounter().GetValue(), invalid: r.invalid.Load()}
	for o, histogram := range r.byOp[:changes] {
		sum, h := &t.reads, read(histogram).GetHistogram()
		if op(o) == write || op(o) == transact {
			sum = &t.writes
		}
		for i, bucket := range h.Bucket {
			sum[i] += bucket.GetCumulativeCount()
		}
		sum[len(sum)-1] += h.GetSampleCount()
	}
	return t
}

func read(m prometheus.Metric) *dto.Metric {
	var value dto.Metric
	_ = m.Write(&value) // Counters and histograms never fail.
	return &value
}

func latencies(now, last []uint64, seconds float64) (buckets []*api.Latency) {
	from, below := 0.0, uint64(0)
	for i, to := range bucketsMs {
		count := now[i] - last[i] - below
		if math.IsInf(to, 1) {
			to = 2 * from
		}
		if count > 0 {
			buckets = append(buckets, &api.Latency{FromMs: float32(from), ToMs: float32(to), PerSecond: float32(float64(count) / seconds)})
		}
		from, below = to, below+count
	}
	return buckets
}
