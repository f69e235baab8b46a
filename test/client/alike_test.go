package client_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/sys/needs"
	"github.com/ledgerline/ledgerline/record"
)

// sharedCases is one story for all clients, so that they cannot drift apart. Each client has a table and a session of its own.
// A line has a call and its answer, or else a fault. The calls are those of goCaller, and of the callers beside the other clients' tests.
const sharedCases = `
put 1 ann = ok
put 2 ann = duplicate
create 1 bob = condition_failed
create 2 bob = ok
get 1 = ann
get 3 = not_found
missing = no_table
lookup bob = 2
lookup cy = none
swap 1 2 = ok
lookup bob = 1
swap 1 3 = not_found
delete 2 = ok
lookup ann = none
copy -1 -2 = ok
load 1500 = ok
rows 400 = 1500
count = 1500
reshard 4 = ok
rows 1000 = 1500
add 200 = ok
! freeze 0
add 200 = ok
! thaw 0
! freeze 1
add 200 = ok
lookup bob = 1
! thaw 1
! freeze 2
add 200 = ok
! thaw 2
! kill 0
add 200 = ok
put 3 bob = duplicate
load 1600 = ok
count = 1600
! restart 0
sum 200 = 1000
`

// awkward has the fields of record -1. Each client copies it through its own values.
const awkward = `"id": -1, "numbers": [9007199254740993, -0.1, 1e21, 0.12345678901234567890123456789, 123456789012345678901234567890],
	"text": "\u0000 \"é😀", "bytes": {"$bytes": "AP8="}, "sets": [{"$set": ["a", "b"]}, {"$set": [1]}], "empty": [{}, [], "", null], "version": {"record": true}`

// A third of it is lost at a frozen node.
const sharedTimeout = 45 * time.Second

// A caller makes a call, and returns its answer or the code of its error.
type caller func(call string) string

func TestAllClientsAnswerAlike(t *testing.T) {
	t.Parallel()
	_, err := exec.LookPath("python3")
	needs.Met(t, "Python", err)
	r := rigOn(t, localtest.Start(t, local.Config{Nodes: 3, Binary: localtest.PlainBinary(t)}), 1)
	const python = "../../clients/python/tests/caller.py"
	callers := map[string]caller{
		"go": r.goCaller("go"), "python": r.program("python", "python3", "-B", python), "asyncio": r.program("asyncio", "python3", "-B", python),
	}
	if program := os.Getenv("LEDGERLINE_TYPESCRIPT_CALLER"); program != "" { // clients/typescript/check has built it.
		callers["typescript"] = r.program("typescript", "node", program)
	}
	original := r.jsonDoc("%s", awkward)
	for table := range callers {
		indexes := map[string]client.IndexSpec{
			"email": {Partition: []string{"email"}, Unique: true, Shards: 1}, "shop": {Partition: []string{"shop"}, Shards: 1},
		}
		r.check(r.client.Table(table).Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 2, Indexes: indexes}))
		r.must(r.client.Table(table).Put(t.Context(), original))
	}
	for line := range strings.Lines(strings.TrimSpace(sharedCases)) {
		if fault, isFault := strings.CutPrefix(line, "! "); isFault {
			r.cause(fault)
			continue
		}
		call, want, _ := strings.Cut(strings.TrimSpace(line), " = ")
		var calls sync.WaitGroup
		for name, ask := range callers {
			calls.Go(func() {
				got := ask(call)
				for began := time.Now(); got == "overloaded" && time.Since(began) < time.Minute; got = ask(call) {
					time.Sleep(100 * time.Millisecond) // A busy machine may refuse any call.
				}
				if got != want {
					t.Errorf("%s: %s gets %q, and not %q", name, call, got, want)
				}
			})
		}
		calls.Wait()
	}
	for table := range callers {
		var copied record.Doc
		r.must(r.client.Table(table).Get(t.Context(), key(-2), &copied))
		if !record.Equal(record.Map(record.Update(copied, key(-1), nil)), record.Map(original)) {
			t.Errorf("%s has copied the record as %v", table, copied)
		}
	}
}

func (r *rig) cause(fault string) {
	var kind string
	var node int
	r.must(fmt.Sscan(fault, &kind, &node))
	switch kind {
	case "freeze":
		r.cluster.Freeze(node)
	case "kill":
		r.cluster.Kill(node)
	case "thaw":
		r.cluster.Thaw(node)
		r.settle()
	case "restart":
		r.check(r.cluster.Restart(node))
		r.settle()
	}
}

// program starts a caller that takes its table, its timeout and the nodes as arguments, and then a call on each line.
func (r *rig) program(table string, command ...string) caller {
	command = append(command, table, fmt.Sprint(sharedTimeout.Seconds()))
	for _, node := range r.cluster.Nodes() {
		command = append(command, node.HTTP)
	}
	cmd := exec.CommandContext(r.Context(), command[0], command[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "PYTHONPATH=../../clients/python/src"), r.Output()
	in, noIn := cmd.StdinPipe()
	out, noOut := cmd.StdoutPipe()
	r.check(errors.Join(noIn, noOut, cmd.Start()))
	r.Cleanup(func() { _ = cmd.Wait() }) // The end of the test has killed it.
	answers := bufio.NewScanner(out)
	return func(call string) string {
		fmt.Fprintln(in, call)
		answers.Scan()
		return answers.Text()
	}
}

func (r *rig) goCaller(table string) caller {
	session := r.client.Session()
	return func(call string) string {
		ctx, cancel := context.WithTimeout(r.Context(), 3*time.Minute)
		defer cancel()
		answer, err := callByGo(ctx, session, table, append(strings.Fields(call), "", ""))
		if refusal, refused := errors.AsType[*api.Error](err); errors.Is(err, client.ErrNoTable) {
			return "no_table"
		} else if refused {
			return refusal.Code.Name()
		} else if err != nil {
			return err.Error()
		}
		return fmt.Sprint(answer)
	}
}

// The ids of counters and of loaded records begin with these.
const firstCounter, firstLoaded = 1000, 10_000

func callByGo(ctx context.Context, session *client.Session, name string, words []string) (_ any, err error) {
	table, inShop := session.Table(name), client.Query{Match: client.Fields{"shop": 1}}
	n, _ := strconv.ParseInt(words[1], 10, 64)
	other, _ := strconv.ParseInt(words[2], 10, 64)
	var row struct {
		ID    int64  `json:"id"`
		Email string `json:"email"`
		N     int64  `json:"n"`
	}
	switch words[0] {
	case "put":
		_, err = table.Put(ctx, client.Fields{"id": n, "email": words[2]})
	case "create":
		_, err = table.Put(ctx, client.Fields{"id": n, "email": words[2]}, client.IfAbsent())
	case "get":
		_, err = table.Get(ctx, key(n), &row)
		return row.Email, err
	case "missing":
		_, err = session.Table("missing").Get(ctx, key(1), &row)
	case "delete":
		_, err = table.Delete(ctx, key(n))
	case "lookup":
		if _, err = table.Index("email").Lookup(ctx, client.Fields{"email": words[1]}, &row); errors.Is(err, client.ErrNotFound) {
			return "none", nil
		}
		return row.ID, err
	case "swap":
		_, err = session.Atomically(ctx,
			client.Update(key(n), client.Fields{"email": "bob"}).In(name), client.Update(key(other), client.Fields{"email": "ann"}).In(name))
	case "copy":
		var doc record.Doc
		if _, err = table.Get(ctx, key(n), &doc); err == nil {
			_, err = table.Put(ctx, record.Update(doc, key(other), nil))
		}
	case "load":
		var puts []client.Write
		for id := range n {
			puts = append(puts, client.Put(client.Fields{"id": firstLoaded + id, "shop": 1}))
		}
		for _, result := range table.WriteAll(ctx, puts...) {
			err = errors.Join(err, result.Err)
		}
	case "rows":
		rows := 0
		for _, err = range table.Index("shop").Query(ctx, inShop) {
			rows++
		}
		return rows, err
	case "count":
		return table.Index("shop").Count(ctx, inShop)
	case "reshard":
		if err = table.Reshard(ctx, int(n)); err == nil {
			err = table.AwaitResharded(ctx, nil)
		}
	case "add":
		var adds sync.WaitGroup
		errs := make([]error, n)
		for id := range n {
			adds.Go(func() {
				for errs[id] = client.ErrOverloaded; errors.Is(errs[id], client.ErrOverloaded); time.Sleep(50 * time.Millisecond) {
					_, errs[id] = table.Update(ctx, key(firstCounter+id), nil, client.Add("n", 1), client.Upsert())
				}
			})
		}
		adds.Wait()
		err = errors.Join(errs...)
	case "sum":
		var sum int64
		for id := int64(0); id < n && err == nil; id++ {
			_, err = table.Get(ctx, key(firstCounter+id), &row)
			sum += row.N
		}
		return sum, err
	}
	return "ok", err
}
