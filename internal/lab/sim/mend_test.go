package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// parting is a shard whose machines were all rolled back and went on, in the same term as the history that they abandoned.
// That one has no restart of its own, so only the other's shows that they have parted.
type parting struct {
	*smallDisk
	monday, tuesday map[*machine]*disk
	// restart is the entry by which the shard went on.
	restart []byte
}

func partHistories(t *testing.T, adjust ...func(*settings)) *parting {
	p := &parting{smallDisk: withSmallDisk(t, longLog, 1<<30, adjust...)}
	p.monday = p.copyDisks(p.machines)
	for _, m := range p.machines {
		m.crash(false)
	}
	for _, m := range p.machines {
		m.boot()
	}
	p.write(api.WriteRequest_PUT, 0, 20)
	p.tuesday = p.copyDisks(p.machines)
	p.putBack(p.monday)
	for _, m := range p.machines {
		p.tuesday[m].view = p.monday[m].view // No view is to show the fork.
		p.monday[m] = m.image()
		m.boot()
	}
	p.awaitRejoined()
	p.write(api.WriteRequest_PUT, 100, 110)
	p.sleep(3 * time.Second)
	index := p.groupOf(p.shard).Restarts[0].Index
	for _, l := range p.leader.process.logs.Logs() {
		if api.ReplicaID(l.ID()) == p.replicaOn(p.leader) {
			p.restart = bytes.Clone(must(l.Entries(index, index+1, 1))[0].Data)
		}
	}
	return p
}

func (d *smallDisk) replicaOn(m *machine) api.ReplicaID {
	for _, member := range d.view.Shard(d.shard).Members {
		if member.Node == m.disk.node {
			return member.Replica
		}
	}
	return 0
}

// swallowRestart damages that entry on a machine that is down, and whose engine had yet to flush it.
func (p *parting) swallowRestart(m *machine) {
	m.disk.engine = p.monday[m].engine
	for _, name := range logNames(m.disk) {
		if at := bytes.Index(readFile(m.disk.files, name), p.restart); at >= 0 {
			m.flipBit(m.disk, name, at)
		}
	}
}

// The machine that could show the abandoned disk to be stale has rebooted too, and does not reach it at first.
// The simulation compares all that replicas apply. Only some timings show the harm, so it has several rounds.
func TestAHoleThatSwallowedTheRestartIsNotMendedFromAnAbandonedDisk(t *testing.T) {
	t.Parallel()
	for round := range time.Duration(12) {
		p, power := partHistories(t, func(s *settings) { s.networkDelay += round / 2 * 50 * time.Microsecond }), round%2 == 1
		live, damaged, abandoned := p.leader, p.other, p.small
		live.crash(true)
		abandoned.crash(true)
		damaged.crash(power)
		p.swallowRestart(damaged)
		abandoned.disk, abandoned.replaying = p.tuesday[abandoned], true
		p.cut("the abandoned disk meets only the damaged one", time.Second, func(from, to *machine) bool { return from != damaged && to != damaged })
		for _, m := range p.machines {
			m.boot()
		}
		p.sleep(10 * time.Second)
		if err := p.get(109); err != nil {
			p.fail("a read gets %v", err)
		}
	}
}

// Both other disks are of the abandoned history, whose logs are the longer. They must not pass for having all that the damaged one has lost.
func TestAnAbandonedLogDoesNotMakeUpForAHoleThatSwallowedTheRestart(t *testing.T) {
	p := partHistories(t)
	p.other.crash(false)
	p.swallowRestart(p.other)
	own := map[*machine]*disk{}
	for _, m := range []*machine{p.leader, p.small} {
		m.crash(true)
		own[m], m.disk, m.replaying = m.disk, p.tuesday[m], true
	}
	for _, m := range p.machines {
		m.boot()
	}
	p.expectOwnDisksToBeAwaited(own)
}

func (p *parting) expectOwnDisksToBeAwaited(own map[*machine]*disk) {
	p.sleep(10 * time.Second)
	if err := p.get(109); asRefusal(err).GetCode() == api.Error_NOT_FOUND {
		p.fail("an acknowledged write is denied")
	}
	for _, m := range []*machine{p.leader, p.small} {
		m.crash(true)
		m.disk = own[m]
		m.boot()
	}
	p.sleep(10 * time.Second)
	if err := p.get(109); err != nil {
		p.fail("with the right disks a read gets %v", err)
	}
}

// A replica that is being rebuilt has given up its restarts with its state.
func TestAnAbandonedLogDoesNotMakeUpForAStateThatWasGivenUp(t *testing.T) {
	p := partHistories(t)
	own := map[*machine]*disk{}
	for _, m := range []*machine{p.leader, p.small} {
		m.crash(true)
		own[m], m.disk, m.replaying = m.disk, p.tuesday[m], true
	}
	rebuilt := p.other.process
	rebuilt.do(func() { rebuilt.host.Rebuild(p.shard, "a test") })
	p.sleep(time.Second)
	p.leader.boot()
	p.small.boot()
	p.expectOwnDisksToBeAwaited(own)
}
