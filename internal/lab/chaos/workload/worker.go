package workload

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// maxDoubts bounds a worker's unknown writes. With that many it only retries.
const maxDoubts = 8

// maxHeldUp bounds the first tries that a worker keeps back.
const maxHeldUp = 2

// worker is one client. It makes one call at a time.
type worker struct {
	*Workload
	*Caller
	rng    *rand.Rand
	stamps int
	// doubts are the writes to be tried again, oldest first.
	doubts []doubt
	// heldUp are first tries that their retries have overtaken. They arrive at the end of the
	// run: after their results have expired, if it is long or the nodes' --request-retention is short.
	heldUp []*heldUpTry
	// acknowledged are writes to a Trial, which it may send again as if their replies had been lost.
	acknowledged []*api.WriteRequest
	// tokens are those of its last writes to orders.
	tokens []string
	// account is the last one that it signed up.
	account record
}

// doubt has a write, or else a transaction.
type doubt struct {
	transaction *api.TransactRequest
	req         *api.WriteRequest
	sent        time.Duration
}

type heldUpTry struct {
	doubt
	// decided says that a retry has had a final answer.
	decided bool
}

type piece struct {
	share int
	work  func(*worker)
}

// mix gives each piece of work its share, in hundredths.
var mix = []piece{
	{14, (*worker).login},
	{4, (*worker).signUp},
	{8, (*worker).fightOverAccount},
	{2, (*worker).crossEmails},
	{13, (*worker).createOrder},
	{10, (*worker).closeOrder},
	{6, (*worker).updateOrder},
	{6, (*worker).moveOrder},
	{8, (*worker).fightOverOrder},
	{6, (*worker).read},
	{13, (*worker).list},
	{4, (*worker).transfer},
	{2, (*worker).countMoney},
	{2, (*worker).swapEmails},
	{2, (*worker).replaceOrders},
}

func (k *worker) run(ctx context.Context) {
	gap := time.Second * time.Duration(k.Clients) / time.Duration(k.Rate)
	for next := time.Now(); ; {
		// Time lost in a slow call is not made up.
		if next = next.Add(between(k.rng, 0, 2*gap)); time.Until(next) < -gap {
			next = time.Now()
		}
		if !Sleep(ctx, time.Until(next)) {
			return
		}
		k.chooseRoute()
		if len(k.doubts) >= maxDoubts || (len(k.doubts) > 0 && k.chance(25)) {
			k.retry()
			continue
		}
		k.doOneOf(mix)
	}
}

func (k *worker) doOneOf(pieces []piece) {
	n := k.rng.IntN(100)
	for _, p := range pieces {
		if n -= p.share; n < 0 {
			p.work(k)
			return
		}
	}
}

// chooseRoute picks how the next calls travel. Some give up so soon that their
// writes are still on their way when the next ones start.
func (k *worker) chooseRoute() {
	k.Store = k.clients[k.rng.IntN(len(k.clients))]
	if n := k.nodes[k.rng.IntN(len(k.nodes))]; k.chance(25) && n.reachable() {
		k.Store = n
	}
	k.Timeout = between(k.rng, 300*time.Millisecond, 2*time.Second)
	if k.chance(2) {
		k.Timeout = between(k.rng, time.Millisecond, 20*time.Millisecond)
	}
}

func (k *worker) chance(percent int) bool { return k.rng.IntN(100) < percent }

// id is one that no recorder has used.
func (k *worker) id() int64 { return int64(k.Part+1)*1e9 + k.serial.Add(1) }

func (k *worker) stamped(fields record) []byte {
	return with(fields, record{"stamp": k.stamp()}).Encode()
}

func (k *worker) stamp() string {
	k.stamps++
	return fmt.Sprint(k.Name, ".", k.stamps)
}

func (k *worker) put(table string, r record) *api.WriteRequest {
	return &api.WriteRequest{Table: table, Op: api.WriteRequest_PUT, Fields: k.stamped(r)}
}

func (k *worker) update(table string, id any, set record) *api.WriteRequest {
	return &api.WriteRequest{Table: table, Op: api.WriteRequest_UPDATE, Key: record{"id": id}.Encode(), Fields: k.stamped(set), ReturnRecord: true}
}

func (k *worker) delete(table string, id any) *api.WriteRequest {
	return &api.WriteRequest{Table: table, Op: api.WriteRequest_DELETE, Key: record{"id": id}.Encode()}
}

// write sends a write for the first time. Most unknown ones are tried again
// later, and so are a few that succeeded, as if their replies had been lost.
func (k *worker) write(req *api.WriteRequest) *history.Op {
	if req.RequestId = client.NewRequestID(); k.chance(20) {
		req.RequestId = []byte(uuid.UUID(req.RequestId).String())
	}
	if req.Op == api.WriteRequest_PUT && len(k.heldUp) < maxHeldUp && k.chance(5) {
		k.heldUp = append(k.heldUp, &heldUpTry{doubt: doubt{req: req.CloneVT(), sent: k.now()}})
		req.Retry = true
	}
	op := k.try(req)
	abandon := op.Failure == history.Unknown && k.chance(3) && k.abandoned.Add(1) <= maxAbandoned
	if (op.Failure == history.Unknown && !abandon) || (op.Failure == "" && k.chance(3)) {
		req.Retry = true
		k.doubts = append(k.doubts, doubt{req: req, sent: op.Sent})
	}
	if op.Failure == "" && op.Key != nil && k.chance(3) {
		// An application may use one id for two writes by mistake. The second must not pass for the first.
		reuse := k.update(req.Table, nil, record{})
		reuse.Key, reuse.RequestId = req.Key, req.RequestId
		k.Write(reuse)
	}
	return op
}

// try sends one try, and notes whether that decides a write whose first try is held up.
func (k *worker) try(req *api.WriteRequest) *history.Op {
	op := k.Write(req)
	for _, held := range k.heldUp {
		held.decided = held.decided || op.Answered() && bytes.Equal(held.req.RequestId, req.RequestId)
	}
	return op
}

func (k *worker) retry() {
	d := k.doubts[0]
	k.doubts = k.doubts[1:]
	if k.now()-d.sent < retryWindow && k.tryAgain(d).Failure == history.Unknown {
		k.doubts = append(k.doubts, d)
	}
}

func (k *worker) tryAgain(d doubt) *history.Op {
	if d.transaction != nil {
		return k.Transact(d.transaction)[0]
	}
	return k.try(d.req)
}

func (k *worker) resolve() {
	k.Store, k.Timeout = k.Admin(), 10*time.Second
	for range len(k.doubts) {
		k.retry()
	}
	for _, try := range k.heldUp {
		late := *k.Caller
		late.Record = func(op *history.Op) {
			if try.decided && op.Answered() {
				op.Retry = true // It must repeat that answer, where a first try's refusal may speak only of itself.
			} else {
				op.Sent = try.sent // It has been on its way since then.
			}
			k.Record(op)
		}
		late.Write(try.req)
	}
	k.heldUp = nil
}

// conditional makes a write to a record depend, now and then, on what the record is.
func (k *worker) conditional(req *api.WriteRequest, id any) *api.WriteRequest {
	if req.Op == api.WriteRequest_PUT && k.chance(30) {
		req.IfAbsent = true
	} else if k.chance(30) {
		if read := k.Get(req.Table, record{"id": id}); read.Failure == "" {
			req.IfVersion = &read.Rows[0].Version
		}
	}
	return req
}

func (k *worker) read() {
	switch n := k.rng.IntN(2000); {
	case n == 0:
		k.Scan(k.Accounts, 50)
	case n < 600:
		k.Get(k.Accounts, record{"id": k.rng.Int64N(hotAccounts)})
	case n < 1200:
		k.Get(k.Orders, record{"id": k.rng.Int64N(hotOrders)})
	default:
		k.Get(k.Orders, k.recent.pick(k.rng).Pick("id"))
	}
}

// with returns a copy of a record with some fields set.
func with(r, set record) record {
	r = maps.Clone(r)
	maps.Copy(r, set)
	return r
}
