package sim

import (
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// comebackIDs is the first id of the accounts that pass an email on, between those of the workload and of the contest.
const comebackIDs = 500

// bringEmailBack has an account pass its email on to one of another shard, and then sets only the first one's shard back.
// No store can help that the two then share it. But the index must go on refusing the emails of all the others.
func (w *world) bringEmailBack(c *contest) {
	ranges := w.view.TableNamed(users).Ranges
	for _, from := range ranges {
		for _, to := range ranges {
			behind := w.sparing(from.Shard, to.Shard)
			if behind == nil || c.anyShard() == nil {
				continue
			}
			giver, taker := w.accountOn(from.Shard), w.accountOn(to.Shard)
			c.setEmail(giver, "passed on")
			w.sleep(time.Second)
			w.restoreAllBut(behind, from.Shard, 0, func() {
				w.unseat(behind, from.Shard)
				c.setEmail(giver, "kept")
				c.setEmail(taker, "passed on")
			})
			w.losingPushes = false
			w.wait(10*time.Second, func() bool { return len(c.index().GetDuplicates()) > 0 })
			w.sleep(2 * time.Second)
			return
		}
	}
}

// forgetEmailChange rolls an account back to its old email, while the index shard of both emails goes on, and hears of that late.
func (w *world) forgetEmailChange(c *contest) {
	index := c.anyShard()
	if index == nil {
		return
	}
	for _, r := range w.view.TableNamed(users).Ranges {
		behind := w.sparing(r.Shard, index.Id)
		if behind == nil {
			continue
		}
		account, old, next := w.accountOn(r.Shard), c.emailOn(index.Id, "old"), c.emailOn(index.Id, "new")
		c.setEmail(account, old)
		w.sleep(time.Second)
		w.restoreAllBut(behind, r.Shard, between(w.schedule, 2*time.Second, 8*time.Second), func() {
			w.unseat(behind, r.Shard)
			c.setEmail(account, next)
			c.followEmail(c.newClient("follower"), account, old, next)
		})
		return
	}
}

func (c *contest) emailOn(shard api.ShardID, prefix string) string {
	x := c.index()
	for n := 0; ; n++ {
		email := fmt.Sprint(prefix, n)
		if schema.BucketShard(x.Ranges, must(schema.NewIndex(c.view.TableNamed(users), x.Definition).Value(fields{"email": email}.Encode())), 0) == shard {
			return email
		}
	}
}

// followEmail reads an account again and again. Whenever that has its old email, it logs in with both, and reads it once more.
func (c *contest) followEmail(by *client, account fields, old, next string) {
	if c.stopped {
		return
	}
	c.after(between(c.schedule, 0, 100*time.Millisecond), func() { c.followEmail(by, account, old, next) })
	losses := c.losses
	ifOld := func(then func()) {
		by.get(&api.GetRequest{Table: users, Key: account.Encode()}, func(reply *api.GetReply) {
			if reply.GetVersion() != 0 && c.losses == losses && history.Decode(reply.Record)["email"] == old {
				then()
			}
		})
	}
	ifOld(func() {
		email := oneOf(c.schedule, old, next)
		by.query(c.search(c.byEmail, fields{"email": email}), func(reply *api.QueryReply) {
			if found := len(reply.GetRecords()) > 0; reply != nil && found != (email == old) {
				ifOld(func() { c.fail("after a loss, a login with %s contradicts a get of %v", email, account) })
			}
		})
	})
}

func (w *world) accountOn(shard api.ShardID) fields {
	table := w.view.TableNamed(users)
	for id := int64(comebackIDs); ; id++ {
		if key := (fields{"id": id}); schema.RecordShard(table, must(schema.ExactKey(table, key.Encode()))) == shard {
			return key
		}
	}
}

// unseat restarts a parted machine if it leads the shard, since callers would stay with it for good.
func (w *world) unseat(parted *machine, shard api.ShardID) {
	if p := w.truths[shard].leader(); p != nil && p.machine == parted {
		w.restartLeader(shard)
		w.sleep(time.Second)
	}
}

// setEmail returns once the write is answered, or has had its time.
func (c *contest) setEmail(account fields, email string) {
	by, answered, req := c.newClient("mover"), false, c.newWrite(api.WriteRequest_PUT, users, account, fields{"email": email})
	by.timeout, req.IfAbsent = 4*time.Second, false
	by.write(req, func(*api.WriteReply) { answered = true })
	c.wait(by.timeout, func() bool { return answered })
}

// mendDuplicates does what `status` asks for: it deletes all but one of the records that share a value. Only a loss can have made any.
func (w *world) mendDuplicates() {
	if w.losses == 0 || w.mending > 0 {
		return
	}
	for _, t := range w.view.Tables() {
		for _, x := range t.Indexes {
			if !topology.AwaitsMending(x) {
				continue
			}
			for _, d := range x.Duplicates {
				for _, key := range d.Keys[1:] {
					if id, _ := history.Decode(key)["id"].(int64); t.Name == users && id >= contestIDs {
						w.fail("after a loss, two accounts have %v", history.Decode(d.Match))
					}
					w.mending++
					w.newClient("mender").write(&api.WriteRequest{Table: t.Name, Op: api.WriteRequest_DELETE, Key: key}, func(*api.WriteReply) { w.mending-- })
				}
			}
		}
	}
}
