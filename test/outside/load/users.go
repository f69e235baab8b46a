package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// Writers is how many clients write to each table. Each owns the records of one partition.
const Writers = 6

// Tellers is how many clients make transactions. Each owns one more partition, in every table.
const Tellers = 4

const (
	lasting  = 10 // A writer's ids below this never expire,
	expiring = 6  // and so many more always do.
	counters = 3
	owners   = Writers + Tellers
	emails   = 60
	teams    = 5
)

func owner(i int) string { return fmt.Sprint("writer", i) }
func email(i int) string { return fmt.Sprint("user", i, "@example.com") }
func team(i int) string  { return fmt.Sprint("team", i) }

func counter(i int) history.Key { return history.Key{Owner: history.Shared, ID: i} }

func increment(key history.Key) *write { return newWrite(history.Add, history.Record{Key: key, N: 1}) }

// Fill writes a writer's share of the records that never change, which splits, snapshots and backups must carry.
func (t *Table) Fill(ctx context.Context, writer int) {
	for id := range 60 {
		key := history.Key{Owner: fmt.Sprint("still", writer, "-", id%10), ID: id}
		t.settleAlone(ctx, newWrite(history.Put, history.Record{Key: key, Team: team(id), Pad: 2000}))
	}
}

func (t *Table) settleAlone(ctx context.Context, w *write) {
	if !t.isModern.Load() {
		before, err := t.getOne(ctx, w.Args.Key)
		if err != nil {
			return
		}
		w.assumedOld = &before
	}
	via := alone
	if t.Partitioned && (w.Op == history.Put || w.Op == history.Add) {
		via = pick(alone, dynamoDB)
	}
	if via == alone && t.usesGRPC() {
		via = gRPC
	}
	t.settle(ctx, via, w)
}

// Write is one writer. It begins writes while working lasts, and tries each for as long as ctx does.
func (t *Table) Write(ctx, working context.Context, writer int) {
	var past []*write
	for Rest(working, 40*time.Millisecond) {
		t.Gate.RLock()
		w := t.writeNext(ctx, writer)
		past = append(past, w)
		t.lookBack(working, w, pick(past...))
		t.Gate.RUnlock()
	}
}

// writeNext makes a write or a batch, and returns one of its writes.
func (t *Table) writeNext(ctx context.Context, writer int) *write {
	var writes []*write
	for _, id := range rand.Perm(lasting + expiring)[:5] {
		writes = append(writes, t.draw(history.Key{Owner: owner(writer), ID: id}))
	}
	increment := increment(counter(rand.N(counters)))
	switch isModern := t.isModern.Load(); {
	case isModern && oneIn(4):
		t.settle(ctx, batch, append(writes, increment)...)
	case isModern && oneIn(4):
		t.settleAlone(ctx, increment)
		return increment
	default:
		t.settleAlone(ctx, writes[0])
	}
	return writes[0]
}

// lookBack sometimes uses the last write's token, or the token or request id of one from before splits and faults.
func (t *Table) lookBack(ctx context.Context, last, earlier *write) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	r := history.Read{Kind: history.Global, Partial: oneIn(2), Tokens: []history.Key{last.Args.Key}}
	r.Scope.Team, r.TokenStamp = cmp.Or(last.Args.Team, team(0)), last.Args.Stamp
	if t.Log.Losses().Touch(earlier.done, earlier.done) {
		if earlier.token != "" {
			err := t.fetch(ctx, &r, []string{earlier.token})
			t.Log.Add(history.Call{Sent: earlier.done, Table: t.Name, LostToken: fmt.Sprint(cmp.Or(err, errServed))})
		}
		return
	}
	if oneIn(5) && earlier.mayBeRepeated() {
		t.try(ctx, earlier.Via, []*write{earlier})
	}
	if last.token != "" && oneIn(3) {
		_ = t.read(ctx, &r, last.token, cmp.Or(earlier.token, last.token)) // It has recorded any error that matters.
	}
}

var errServed = errors.New(history.OK)

// draw chooses a write to a key that has one writer.
func (t *Table) draw(key history.Key) *write {
	args := history.Record{Key: key, N: 1 + rand.Int64N(9), Email: t.drawEmail(), Team: t.drawTeam()}
	if oneIn(30) {
		args.Pad = 30000
	}
	if !t.isModern.Load() {
		return newWrite(pick(history.Put, history.Move, history.Delete), args)
	}
	if key.ID >= lasting {
		args.Until = time.Now().Unix() + pick[int64](-1, 0, 1, 3)
		if oneIn(2) {
			return newWrite(history.Put, args)
		}
		return newWrite(history.Renew, history.Record{Key: key, Until: args.Until})
	}
	op := pick(history.Put, history.Add, history.Move, history.Delete)
	if op == history.Add || op == history.Delete {
		args = history.Record{Key: key, N: args.N}
	}
	w := newWrite(op, args)
	w.Below = pick[int64](0, 0, 0, 5, 10)
	return w
}

// Look is a client that makes short reads of every kind.
func (t *Table) Look(ctx context.Context) {
	for Rest(ctx, 30*time.Millisecond) {
		t.lookOnce(ctx)
	}
}

// Doze is the only client of a table. It rests for so long between its calls that the shards fall asleep.
func (t *Table) Doze(ctx, working context.Context) {
	for Rest(working, pick(4*time.Second, 24*time.Second)) {
		if !oneIn(3) {
			t.Gate.RLock()
			t.writeNext(ctx, 0)
			t.Gate.RUnlock()
		}
		for range pick(0, 20) {
			t.lookOnce(working)
		}
	}
}

func (t *Table) lookOnce(ctx context.Context) {
	r := history.Read{Kind: pick(history.Get, history.Login, history.Global)}
	if t.Partitioned && oneIn(2) {
		r.Kind = pick(history.Partition, history.Local)
	}
	isModern := t.isModern.Load()
	switch r.Kind {
	case history.Get:
		for _, id := range rand.Perm(lasting + expiring)[:6] {
			r.Scope.Keys = append(r.Scope.Keys, history.Key{Owner: owner(rand.N(owners)), ID: id})
		}
		r.Scope.Keys = append(r.Scope.Keys, counter(rand.N(counters)))
		if !isModern || oneIn(3) {
			r.Scope.Keys = r.Scope.Keys[:1]
		}
	case history.Login:
		r.Scope.Email = email(rand.N(emails))
	case history.Global:
		r.Scope.Team, r.Partial = team(rand.N(teams)), oneIn(2)
		if isModern && r.Partial && oneIn(3) {
			r.Count = new(int)
		}
	default:
		r.Scope.Owner = owner(rand.N(owners))
		t.vary(&r)
	}
	r.Backward = isModern && r.Kind != history.Get && r.Count == nil && r.Via == "" && oneIn(3)
	_ = t.read(ctx, &r) // It has recorded any error that matters.
}

// Scan is a client that reads the whole table over and over.
func (t *Table) Scan(ctx context.Context) {
	for Rest(ctx, 400*time.Millisecond) {
		r := history.Read{Kind: history.Scan}
		if t.isModern.Load() {
			if t.vary(&r); r.Via != dynamoDB && !t.Listed && oneIn(3) {
				r.Scope.Team = team(rand.N(teams))
			}
		}
		_ = t.read(ctx, &r) // It has recorded any error that matters.
	}
}

// vary turns some reads into counts, and sends some by DynamoDB's protocol.
func (t *Table) vary(r *history.Read) {
	if oneIn(4) {
		r.Count = new(int)
	} else if t.Partitioned && oneIn(2) {
		r.Via = dynamoDB
	}
}

// Audit reads a quiet table by every index, once its records have expired or a minute has passed.
func (t *Table) Audit(ctx context.Context) error {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); Rest(ctx, time.Second) {
		rows, err := t.Rows(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(rows, func(r history.Record) bool { return r.Until != 0 }) {
			break
		}
	}
	var failures error
	read := func(kind string, scope history.Scope) {
		failures = errors.Join(failures, t.read(ctx, &history.Read{Kind: kind, Scope: scope}))
	}
	read(history.Audit, history.Scope{})
	for i := range emails {
		read(history.Login, history.Scope{Email: email(i)})
		read(history.Global, history.Scope{Team: team(i)})
		if t.Partitioned && i < owners {
			read(history.Local, history.Scope{Owner: owner(i)})
		}
	}
	return failures
}
