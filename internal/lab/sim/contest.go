package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// contest checks uniqueness where writes may be lost, so that the checker cannot. Each of its emails is wanted by two
// accounts, which are never changed or deleted. So whatever is lost, the two never exist together, and
// once an account has been read, a login finds it until the next loss.
type contest struct {
	*workload
	emails int
}

// contestIDs is the first id of its accounts, beyond those of the workload.
const contestIDs = 1000

func (l *workload) startContest() *contest {
	c := &contest{workload: l}
	if slices.Contains(l.indexes, l.byEmail) {
		c.step(l.newClient("contestant"))
	}
	return c
}

func (c *contest) index() *api.Index {
	return topology.IndexNamed(c.view.TableNamed(users), c.byEmail.Name)
}

// anyShard returns one of the index of emails, or nil if that is not ready.
func (c *contest) anyShard() *api.Shard {
	if x := c.index(); x.GetState() == api.Index_READY {
		return c.view.Shard(oneOf(c.schedule, x.Ranges...).Shard)
	}
	return nil
}

// step takes new emails until the loss, and then goes after the latest of them, which are the likeliest to be forgotten.
func (c *contest) step(by *client) {
	if c.stopped {
		return
	}
	switch recent := max(0, c.emails-1-c.rand.IntN(12)); {
	case c.losses == 0:
		c.signUp(by, c.emails, 0)
		c.emails++
	case c.chance(50):
		c.signUp(by, recent, 1)
	default:
		c.logIn(by, recent)
	}
	c.after(between(c.schedule, 0, 100*time.Millisecond), func() { c.step(by) })
}

func contested(email int) fields { return fields{"email": fmt.Sprint("contested", email)} }

func contestant(email, side int) fields { return fields{"id": int64(contestIDs + 2*email + side)} }

func (c *contest) signUp(by *client, email, side int) {
	req := c.newWrite(api.WriteRequest_PUT, users, contestant(email, side), contested(email))
	patient := c.newClient(by.name)
	patient.timeout = 4 * time.Second
	c.running++
	patient.write(req, func(reply *api.WriteReply) {
		if c.running--; reply == nil {
			return
		}
		c.ifExists(by, email, side, func(losses int) {
			c.ifExists(by, email, 1-side, func(int) {
				if c.losses == losses {
					c.fail("after a loss, two accounts have %v", contested(email))
				}
			})
		})
	})
}

func (c *contest) logIn(by *client, email int) {
	c.ifExists(by, email, 0, func(losses int) {
		by.query(c.search(c.byEmail, contested(email)), func(reply *api.QueryReply) {
			if reply != nil && len(reply.Records) == 0 && c.losses == losses {
				c.fail("after a loss, a login with %v is denied", contested(email))
			}
		})
	})
}

// ifExists reads an account, and passes on how many losses there had been before.
func (c *contest) ifExists(by *client, email, side int, then func(losses int)) {
	losses := c.losses
	by.get(&api.GetRequest{Table: users, Key: contestant(email, side).Encode()}, func(reply *api.GetReply) {
		if reply.GetVersion() != 0 {
			then(losses)
		}
	})
}
