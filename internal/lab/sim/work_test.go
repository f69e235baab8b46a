package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestALoginThatWaitsForItsRecordReadsItOnceAtAReplica(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1)
	load, signUp, signedUp := oneShardOfUsers(w)
	load.byEmail.definition.CheckOnRead = true
	load.createIndex(load.byEmail)
	w.await("the index", func() bool {
		return topology.IndexNamed(w.view.TableNamed(users), load.byEmail.Name).GetState() == api.Index_READY
	})
	signUp()
	w.await("a sign-up", func() bool { return *signedUp == 1 })
	w.sleep(time.Second)
	c := w.newClient("reader")
	c.timeout = 5 * time.Second
	// A client that has long heard nothing asks the followers too, once each.
	for _, queue := range []struct {
		wait time.Duration
		most int
	}{{0, 1}, {1500 * time.Millisecond, 1}, {4 * time.Second, 3}} {
		wait := queue.wait
		w.work = work{readQueue: wait}
		var page *api.QueryReply
		c.query(&api.QueryRequest{Table: users, Index: load.byEmail.Name, Match: fields{"email": "1"}.Encode()}, func(reply *api.QueryReply) { page = reply })
		w.await("the login", func() bool { return page != nil })
		if len(page.GetRecords()) != 1 || w.work.baseReads == 0 || w.work.baseReads > queue.most {
			t.Errorf("behind a queue of %v, a login read its record %d times, and got %v", wait, w.work.baseReads, page)
		}
	}
}

// The same calls wait for a shard without a majority, whether few clients make them or many.
func TestTheTriesForACallAreBoundedHoweverManyClientsThereAre(t *testing.T) {
	t.Parallel()
	const perSecond, seconds, mostTries = 64, 12, 20
	for _, count := range []int{1, 64} {
		w := plainWorld(t, 1)
		oneShardOfUsers(w)
		id := w.view.TableNamed(users).Ranges[0].Shard
		var clients []*client
		for i := range count {
			c := w.newClient(fmt.Sprint("client ", i))
			c.timeout, c.persistent, clients = time.Second, true, append(clients, c)
		}
		for _, m := range w.holders(id)[1:] {
			m.keepDown(time.Minute, false)
		}
		get := &wire.Request{Op: &wire.Request_Get{Get: &api.GetRequest{Table: users, Key: fields{"id": int64(1)}.Encode()}}}
		for i := range perSecond * seconds {
			clients[i%count].call(id, get, func(history.Call, *wire.Reply, error) {})
			w.sleep(time.Second / perSecond)
		}
		if each := w.work.tries / (perSecond * seconds); each > mostTries {
			t.Errorf("with %d clients a call made %d tries", count, each)
		}
	}
}
