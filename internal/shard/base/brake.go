package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A child that follows its parent's commits more slowly than they come would never be cut over to. So a parent whose
// child has lost ground for a long time takes only half as many commits as that child has followed.

const (
	// A child's pace is judged over so long. By then its pulls have long had their greatest size.
	paceWindow = 15 * time.Second
	// A brake ends so long after it was last found to be needed, as when the child has caught up or has gone.
	brakeLasts = paceWindow + 5*time.Second
	// The parent keeps at least one part in so many of its rate. Serving matters more than the step.
	maxSlowdown = 8
)

// pace is what a parent's leader knows of one child's speed. Rates are in commits a second.
type pace struct {
	// The child has been behind since this time. It had then followed so far, and the parent had committed so far.
	since               time.Duration
	followed, committed api.LSN
	// Until brakeEnds the parent commits at the allowed rate, counted from brakeFrom. It had the free rate before that.
	brakeEnds     time.Duration
	brakeFrom     api.LSN
	allowed, free float64
}

// notePull takes the progress with which a child's pull has come.
func (p *parent) notePull(child api.ShardID, from *wire.Copy) {
	now, lsn, c := p.leader.term.Now(), p.leader.state.Lsn, p.paces[child]
	took := now - c.since
	if from.Behind > 0 && c.since > 0 && from.Followed >= c.followed {
		if took < paceWindow {
			return
		}
		braking, followed, committed := now < c.brakeEnds, float64(from.Followed-c.followed), float64(lsn-c.committed)
		// A child that has been silent for long was away, and may not be slow.
		// One that is within a second's commits is behind only with its scan, which each pull takes further anyway.
		lags := float64(lsn-from.Followed) > committed/took.Seconds()
		if followed > 0 && took < brakeLasts && lags && (braking || followed <= committed) {
			if !braking {
				c.free = committed / took.Seconds()
			}
			c.allowed = max(followed/took.Seconds()/2, c.free/maxSlowdown)
			c.brakeEnds, c.brakeFrom = now+brakeLasts, lsn
		}
	}
	c.since, c.followed, c.committed = now, from.Followed, lsn
	p.paces[child] = c
}

// brake refuses a write that would outrun a slow child.
func (p *parent) brake() *api.Error {
	l := p.leader
	if l.state.Dirty == nil {
		return nil
	}
	for _, c := range p.paces {
		left := c.brakeEnds - l.term.Now()
		if left > 0 && float64(l.state.Lsn-c.brakeFrom) > c.allowed*(brakeLasts-left).Seconds() {
			return shard.Overloaded(l.term, cause.Write, cause.SplitBehind, "shard %d is being split or merged, and its copy cannot keep up with its writes", l.id)
		}
	}
	return nil
}
