// Package rollback notices that a machine's memory and disk have been rolled back together, as by resuming a snapshot.
//
// Nothing on such a machine shows it, but its peers have heard things that it no longer knows of. So every frame has a stamp of
// how far its sender has got, and an echo of the highest stamp that the sender has had from the receiver. An echo that is
// ahead of the receiver proves a rollback. No clock takes part, so a pause raises no alarm.
//
// A count of heartbeats would not do for the stamp, since a resumed process counts on, and may pass the echo before that
// arrives. The stamp counts the frames that were taken from that very peer, and a frame is checked before it counts.
//
// The machine may also have started another process, on either side of the rollback. Runs of one incarnation share a log,
// so no other run can have synced more of it than this one found at its start. A resumed run may have synced on before it
// ended, so the counts are stored as well, and the next run goes on from them.
//
// The resumed machine must not get to work with a peer that is as far behind before a better one has spoken: see challenge.go.
//
// model/rollback.pml and rollback_challenge.pml check the rules, and journal/recovery/resumed-memory.md says what they cannot notice.
package rollback

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	stampBytes = 40
	// Bytes is the size of what Append adds: a stamp, an echo, the run and position that is highest but for the echo's,
	// the sender's challenge, and the receiver's challenge that it has last met.
	Bytes = 2*stampBytes + 12 + 4 + 4
)

// stamp is how far one run had got. It has only the low halves of the random ids, since every frame carries it.
type stamp struct {
	incarnation, run uint32
	// position is how much of the log was durable.
	position uint64
	// taken counts the frames from the stamp's receiver. takenInAll counts those from anybody, for a peer that hears but is not heard.
	taken, takenInAll uint64
	// stored is the part of taken that the next run will find. It never falls within an incarnation.
	stored uint64
}

func (s stamp) append(b []byte) []byte {
	le := binary.LittleEndian
	b = le.AppendUint32(le.AppendUint32(b, s.incarnation), s.run)
	b = le.AppendUint64(le.AppendUint64(b, s.position), s.taken)
	return le.AppendUint64(le.AppendUint64(b, s.takenInAll), s.stored)
}

func readStamp(b []byte) stamp {
	le := binary.LittleEndian
	return stamp{le.Uint32(b), le.Uint32(b[4:]), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:]), le.Uint64(b[32:])}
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
	// challenged is set while some challenge may be unmet.
	challenged atomic.Bool
}

type peer struct {
	mu            sync.Mutex
	taken, stored uint64
	challenges
	// heard is the highest stamp of the run that spoke last. That run may be the one that was rolled back, so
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
	le := binary.LittleEndian
	b = le.AppendUint64(p.heard.append(d.stampFor(p).append(b)), p.other.position)
	b = le.AppendUint32(b, p.other.run)
	return le.AppendUint32(le.AppendUint32(b, d.challengeFor(p)), p.met)
}

// Verdict is what a frame's stamps show.
type Verdict int

const (
	// Heed means that nothing speaks against the frame.
	Heed Verdict = iota
	// Hold means that the sender has yet to meet a challenge, so its replicas must not be heeded.
	Hold
	// RolledBack means that this machine has been rolled back.
	RolledBack
)

// Take is given what a peer has appended to a frame.
func (d *Detector) Take(from api.NodeID, b []byte, now time.Duration) Verdict {
	p, le := d.peer(from), binary.LittleEndian
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(b) < Bytes {
		p.echoed = d.takenInAll.Load() // The peer runs an earlier release, and has no better answer.
		p.heededUntil = now + SilenceBeforeChallenge
		return Heed
	}
	own, echo, rest := d.stampFor(p), readStamp(b[stampBytes:]), b[2*stampBytes:]
	other := stamp{position: le.Uint64(rest), run: le.Uint32(rest[8:])}
	if d.isBehind(own, echo, other) {
		return RolledBack
	}
	p.taken++
	takenInAll := d.takenInAll.Add(1)
	p.hear(readStamp(b))
	if echo.run == own.run {
		p.echoed = max(p.echoed, echo.takenInAll)
	}
	d.noteChallenge(p, le.Uint32(rest[12:]), takenInAll, now)
	if p.noteFrame(now); p.watched && le.Uint32(rest[16:]) != d.challengeFor(p) {
		p.heededUntil = 0
		return Hold
	}
	p.heededUntil = p.heardAt + SilenceBeforeChallenge
	return Heed
}

// Record is what the node's next run should Recall of a peer.
type Record struct {
	Heard []byte
	Taken uint64
}

// Record returns what there is to store of a peer.
func (d *Detector) Record(of api.NodeID) Record {
	p := d.peer(of)
	p.mu.Lock()
	defer p.mu.Unlock()
	return Record{p.heard.append(nil), p.taken}
}

// Stored says that a record is durable. From then on, the node must always have one of that peer on its disk.
func (d *Detector) Stored(of api.NodeID, r Record) {
	p := d.peer(of)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stored = max(p.stored, r.Taken)
}

// Recall takes the record that an earlier run has stored.
func (d *Detector) Recall(of api.NodeID, r Record) {
	p := d.peer(of)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.taken, p.stored = r.Taken, r.Taken; len(r.Heard) >= stampBytes {
		p.hear(readStamp(r.Heard))
	}
}

func (d *Detector) stampFor(p *peer) stamp {
	return stamp{uint32(d.cfg.Incarnation), uint32(d.cfg.Run), d.position.Load(), p.taken, d.takenInAll.Load(), p.stored}
}

func (d *Detector) isBehind(own, echo, other stamp) bool {
	switch {
	case echo.incarnation != own.incarnation:
		return false // Crash vectors order incarnations (package rejoin).
	case echo.stored > own.stored, other.run != own.run && other.position > d.cfg.Start:
		return true
	case echo.run != own.run:
		return echo.position > d.cfg.Start
	}
	return echo.taken > own.taken || echo.takenInAll > own.takenInAll || echo.position > own.position
}

func (p *peer) hear(s stamp) {
	if s.incarnation == p.heard.incarnation {
		s.stored = max(s.stored, p.heard.stored)
	}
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
	h.stored = s.stored
}

func (d *Detector) peer(id api.NodeID) *peer {
	p, ok := d.peers.Load(id)
	if !ok {
		p, _ = d.peers.LoadOrStore(id, &peer{})
	}
	return p.(*peer)
}
