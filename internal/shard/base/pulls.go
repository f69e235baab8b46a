package base

import (
	"cmp"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A slow link may need many seconds for a pull of one large row, so a pull that has run out of time gets twice as much
// for its next try. But a round must not wait so long for a parent that is down, since the other parents' last rows
// would wait too. It goes on without such a pull, and a later round takes the answer.

const (
	roundPatience                  = time.Second
	minPullTimeout, maxPullTimeout = roundPatience, 32 * time.Second
	// The catalog is told of pulls that have been failing for so long.
	pullsStallAfter = 30 * time.Second
)

// Beside clients a child rests seven times as long as its round took, and a round takes two commits and a call however little
// it brings. With distant nodes or slow disks a copy would crawl, and leave its lanes nearly all of its share. So its pulls then grow.
const (
	// A round is long from this time on, which is several times the work of a large pull. Beyond the second, a
	// narrow link may be the cause, and a large pull would run out of time.
	longRound, overlongRound = 20 * time.Millisecond, minPullTimeout / 5
	// So many must come in a row.
	distantAfter = 4
)

func (c *child) timeRound(took time.Duration) {
	if c.longRounds++; took < longRound || took > overlongRound {
		c.longRounds = 0
	}
}

// hasTimeForCopies is false on a lane that is short of something, whose long rounds are a reason to hold back.
func hasTimeForCopies(r shard.Replica) bool { return r.Allowance(cause.Copy, 0) >= sched.CopyShare }

// pulling is how a child's pulls from one parent fare.
type pulling struct {
	timeout time.Duration
	// last is the latest pull, until a round has taken its answer.
	last *openPull
	// failure is why the last one failed, or nil. All have since failingSince.
	failure      *api.Error
	failingSince time.Duration
}

type openPull struct {
	from  *wire.Copy
	reply *wire.Reply
	// wake, unless nil, ends a round's wait.
	wake func()
}

// pull calls done within roundPatience. The reply is nil if none has come by then.
func (c *child) pull(from *wire.Copy, done func(*wire.Reply)) {
	p := cmp.Or(c.pulls[from.Parent], &pulling{timeout: minPullTimeout})
	c.pulls[from.Parent] = p
	if p.last == nil || !p.last.from.EqualVT(from) { // The child may have begun again.
		p.last = c.sendPull(p, from)
	}
	call := p.last
	wake := sync.OnceFunc(func() {
		if call.reply != nil {
			p.last = nil
		}
		done(call.reply)
	})
	if call.wake = wake; call.reply != nil {
		wake()
	} else if p.timeout > roundPatience {
		c.term.After(roundPatience, wake)
	}
}

func (c *child) sendPull(p *pulling, from *wire.Copy) *openPull {
	call, began := &openPull{from: from}, c.term.Now()
	pull := &wire.Pull{From: from, Wait: c.caughtUp, Tables: version.Has(c.term.View().Format, version.TableLoads)}
	if pull.Tables && p.timeout == minPullTimeout && p.failure == nil {
		pull.Idle, pull.Distant = shard.HasNoClients(c.term), c.longRounds >= distantAfter && hasTimeForCopies(c.term)
	}
	req := &wire.Request{Op: &wire.Request_Pull{Pull: pull}}
	c.term.Call(from.Parent, req, p.timeout, func(reply *wire.Reply) {
		if took := c.term.Now() - began; p.last == call && (reply.Error == nil || took >= p.timeout/2) {
			p.timeout = min(max(2*took, minPullTimeout), maxPullTimeout)
		}
		if p.failure == nil {
			p.failingSince = began
		}
		if p.failure, call.reply = reply.Error, reply; call.wake != nil {
			call.wake()
		}
	})
	return call
}

func (c *child) reportStall(r *wire.BaseReport) {
	for parent, p := range c.pulls {
		if p.failure != nil && c.term.Now()-p.failingSince > pullsStallAfter && parent > r.StalledAt {
			r.StalledAt, r.StalledBy = parent, p.failure.Message
		}
	}
}
