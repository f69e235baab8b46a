package sim

import (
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
				w.wait(5*time.Second, func() bool { return w.leaderOf(from.Shard) != behind.disk.node })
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

func (w *world) accountOn(shard api.ShardID) fields {
	table := w.view.TableNamed(users)
	for id := int64(comebackIDs); ; id++ {
		if key := (fields{"id": id}); schema.RecordShard(table, must(schema.ExactKey(table, key.Encode()))) == shard {
			return key
		}
	}
}

func (w *world) leaderOf(shard api.ShardID) api.NodeID {
	if p := w.truths[shard].leader(); p != nil {
		return p.node
	}
	return 0
}

// setEmail goes to the latest leader, since one that is parted from its fellows would hold the write for good.
func (c *contest) setEmail(account fields, email string) {
	by, answered, table := c.newClient("mover"), false, c.view.TableNamed(users)
	by.timeout, by.first = 4*time.Second, c.leaderOf(schema.RecordShard(table, must(schema.ExactKey(table, account.Encode()))))
	by.write(c.newWrite(api.WriteRequest_PUT, users, account, fields{"email": email}), func(*api.WriteReply) { answered = true })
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
