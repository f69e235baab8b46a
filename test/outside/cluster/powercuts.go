package cluster

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// A power cut excuses two things that an operator must then accept: that deleting is late, and that a backup doubts some
// moments. To accept either whenever the store asks would hide one that asks without cause. So the cuts are recorded.

const (
	// lostBeforeACut is how much time a cluster may lose that passed before a blackout: a minute that it had not logged, and the
	// age of a copy of a disk.
	lostBeforeACut = 90 * time.Second
	// restartTime is how long after the end of a fault its shards may still restart, and a backup take to notice.
	restartTime = 30 * history.Second
)

type powerCuts struct {
	mu  sync.Mutex
	all []powerCut
	// darkSince, unless zero, is when the last node went off, since the cluster was last healthy.
	darkSince time.Time
	// excused is how late deleting may be.
	excused time.Duration
}

type powerCut struct {
	node *Node
	// until is 0 while its fault lasts.
	at, until history.Time
}

func (c *Cluster) notePowerOff(nodes []*Node) {
	p := &c.powerCuts
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, n := range nodes {
		p.all = append(p.all, powerCut{node: n, at: history.Now()})
	}
	if !slices.ContainsFunc(c.Nodes, (*Node).runs) {
		if p.excused += lostBeforeACut; p.darkSince.IsZero() {
			p.darkSince = time.Now()
		}
	}
}

func (n *Node) runs() bool {
	select {
	case <-n.ended:
		return false
	default:
		return n.process != nil
	}
}

func (c *Cluster) noteEndOfFault() {
	p := &c.powerCuts
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.all {
		p.all[i].until = cmp.Or(p.all[i].until, history.Now())
	}
}

func (c *Cluster) noteHealthy() {
	p := &c.powerCuts
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.darkSince.IsZero() {
		p.excused, p.darkSince = p.excused+time.Since(p.darkSince), time.Time{}
	}
}

// LostPowerNear reports whether the shards of two machines or more may have restarted between two times, after a loss of power.
func (c *Cluster) LostPowerNear(from, to history.Time) bool {
	p, nodes := &c.powerCuts, map[*Node]bool{}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, cut := range p.all {
		if cut.at <= to && (cut.until == 0 || from <= cut.until+restartTime) {
			nodes[cut.node] = true
		}
	}
	return len(nodes) >= 2
}

var lateBy = regexp.MustCompile(`which is (\S+) more than the cluster has seen pass`)

// AcceptTime does so if status asks for it. That is a breach unless all machines have been off at once, and for long enough.
func (c *Cluster) AcceptTime(ctx context.Context) error {
	s, err := c.status()
	asked := lateBy.FindStringSubmatch(fmt.Sprint(s.Notes))
	if asked == nil {
		return err
	}
	c.powerCuts.mu.Lock()
	excused := c.powerCuts.excused
	c.powerCuts.mu.Unlock()
	c.Log.Eventf("deleting is %s late, and blackouts explain %v", asked[1], excused.Round(time.Second))
	if late, err := time.ParseDuration(asked[1]); err != nil || late > excused {
		c.Log.Breachf("heals", "deleting is %s late, and outages of all machines explain %v", asked[1], excused)
	}
	_, err = c.Command(ctx, "accept-time")
	return err
}
