// Package rollback notices that a machine's memory and disk have been set back together, as by resuming a snapshot.
//
// Nothing on such a machine shows it, but its peers have heard things that it no longer knows of. So every frame has a stamp of
// how far its sender has got, and an echo of the highest stamp that the sender has had from the receiver. An echo that is
// ahead of the receiver proves a rollback. No clock takes part, so a pause raises no alarm.
//
// A count of heartbeats would not do for the stamp, since a resumed process counts on, and may pass the echo before that
// arrives. The stamp counts the frames that were taken from that very peer, and a frame is checked before it counts.
//
// The machine may also have started another process, on either side of the rollback. Runs of one incarnation share a log,
// so no other run can have synced more of it than this one found at its start.
//
// model/rollback.pml checks the rules, and journal/recovery/resumed-memory.md says what they cannot notice.
package rollback

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/ledgerline/api"
)

const (
	stampBytes = 32
	// Bytes is the size of what Append adds: a stamp, an echo, and the highest position of any other run than the echo's.
	Bytes = 2*stampBytes + 8
)

// stamp is how far one run had got. It has only the low halves of the random ids, since every frame carries it.
type stamp struct {
	incarnation, run uint32
	// position is how much of the log was durable.
	position uint64
	// taken counts the frames from the stamp's receiver. takenInAll counts those from anybody, for a peer that hears but is not heard.
	taken, takenInAll uint64
}

func (s stamp) append(b []byte) []byte {
	le := binary.LittleEndian
	b = le.AppendUint32(le.AppendUint32(b, s.incarnation), s.run)
	return le.AppendUint64(le.AppendUint64(le.AppendUint64(b, s.position), s.taken), s.takenInAll)
}

func readStamp(b []byte) stamp {
	le := binary.LittleEndian
	return stamp{le.Uint32(b), le.Uint32(b[4:]), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])}
}

// Config describes one run of a node.
type Config struct {
	Incarnation, Run uint64
	// Start is where the log ended when the run began.
	Start uint64
}

// Detector is one run's stamps and echoes. It is safe for concurrent use.
type Detector struct {
	cfg                  Config
	position, takenInAll atomic.Uint64
	peers                sync.Map // api.NodeID to *peer
}

type peer struct {
	mu    sync.Mutex
	taken uint64
	// heard is the highest stamp of the run that spoke last. That run may be the one that was set back, so
	// other keeps the highest of the incarnation's other runs.
	heard, other stamp
}

// New returns the detector of a run that has heard nobody.
func New(cfg Config) *Detector { return &Detector{cfg: cfg} }

// Advance must be called after each sync of the log, before anyone is told of it.
func (d *Detector) Advance(position uint64) { d.position.Store(position) }

// Append adds what a frame to a peer must carry.
func (d *Detector) Append(b []byte, to api.NodeID) []byte {
	p := d.peer(to)
	p.mu.Lock()
	defer p.mu.Unlock()
	return binary.LittleEndian.AppendUint64(p.heard.append(d.stampFor(p).append(b)), p.other.position)
}

// Take is given what a peer has appended to a frame. It returns false if that proves a rollback of this machine.
func (d *Detector) Take(from api.NodeID, b []byte) bool {
	if len(b) < Bytes {
		return true // The peer runs an earlier release.
	}
	p := d.peer(from)
	p.mu.Lock()
	defer p.mu.Unlock()
	if d.isBehind(d.stampFor(p), readStamp(b[stampBytes:]), binary.LittleEndian.Uint64(b[2*stampBytes:])) {
		return false
	}
	p.taken++
	d.takenInAll.Add(1)
	p.hear(readStamp(b))
	return true
}

// Heard returns what the node's next run should Recall of a peer, or nil.
func (d *Detector) Heard(from api.NodeID) []byte {
	p := d.peer(from)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.heard == (stamp{}) {
		return nil
	}
	return p.heard.append(nil)
}

// Recall takes what Heard has returned to an earlier run.
func (d *Detector) Recall(from api.NodeID, heard []byte) {
	if len(heard) < stampBytes {
		return
	}
	p := d.peer(from)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hear(readStamp(heard))
}

func (d *Detector) stampFor(p *peer) stamp {
	return stamp{uint32(d.cfg.Incarnation), uint32(d.cfg.Run), d.position.Load(), p.taken, d.takenInAll.Load()}
}

func (d *Detector) isBehind(own, echo stamp, otherRunsPosition uint64) bool {
	switch {
	case echo.incarnation != own.incarnation:
		return false // Crash vectors order incarnations (package rejoin).
	case echo.run != own.run:
		return echo.position > d.cfg.Start
	}
	return echo.taken > own.taken || echo.takenInAll > own.takenInAll || echo.position > own.position || otherRunsPosition > d.cfg.Start
}

func (p *peer) hear(s stamp) {
	switch {
	case s.incarnation != p.heard.incarnation:
		p.heard, p.other = s, stamp{}
	case s.run == p.heard.run:
	case s.run == p.other.run:
		p.heard, p.other = p.other, p.heard
	case p.heard.position >= p.other.position:
		p.heard, p.other = s, p.heard
	default:
		p.heard = s
	}
	h := &p.heard
	h.position, h.taken, h.takenInAll = max(h.position, s.position), max(h.taken, s.taken), max(h.takenInAll, s.takenInAll)
}

func (d *Detector) peer(id api.NodeID) *peer {
	p, ok := d.peers.Load(id)
	if !ok {
		p, _ = d.peers.LoadOrStore(id, &peer{})
	}
	return p.(*peer)
}
