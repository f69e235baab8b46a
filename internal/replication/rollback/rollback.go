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
// The machine may have begun another incarnation as well, as at a reboot. Logs cannot order those, since a restored disk begins
// one too. So each has a rank: see rank.go.
//
// The resumed machine must not get to work with a peer that is as far behind before a better one has spoken: see challenge.go.
//
// model/rollback*.pml check the rules, and journal/recovery/resumed-memory.md says what they cannot notice.
package rollback

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"

	"github.com/ledgerline/ledgerline/internal/sys/spin"
)

const (
	stampBytes = 40
	// format6Bytes is a stamp, an echo, the run and position that is highest but for the echo's,
	// the sender's challenge, and the receiver's challenge that it has last met. Version 0.2.0 sends and reads no more.
	format6Bytes = 2*stampBytes + 12 + 4 + 4
	// Bytes is the size of what Append adds: that, the ranks of the stamp and the echo, the sender's last challenge
	// after a long silence, and the receiver's challenge that it has last seen.
	Bytes = format6Bytes + 8 + 8 + 4 + 4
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
	// Rank is the incarnation's, or 0 if that began before data format 7.
	Rank uint64
	// IsGuest, unless nil, reports whether the run is on a copy, and has yet to take any part in Raft. See rank.go.
	IsGuest func() bool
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
	// outrankedBy is the highest rank of another incarnation that has shown a rollback.
	outrankedBy atomic.Uint64
	// ran is for how long the node has run until tickedAt, without its stalls.
	ran      atomic.Int64
	tickedAt time.Duration
}

type peer struct {
	mu            spin.Mutex
	taken, stored uint64
	challenges
	// heard is the highest stamp of the run that spoke last. That run may be the one that was rolled back, so
	// other keeps the highest of the incarnation's other runs.
	heard, other stamp
	ranks        ranks
	// guest, unless zero, is the last stamp, which was a guest's.
	guest stamp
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
	rank, echo, other, echoRank := d.cfg.Rank, p.heard, p.other, p.ranks.echoed
	if d.cfg.IsGuest != nil && d.cfg.IsGuest() {
		rank |= guestFlag
	}
	if p.guest != (stamp{}) {
		echo, other, echoRank = p.guest, stamp{}, 0
	}
	b = le.AppendUint64(echo.append(d.stampFor(p).append(b)), other.position)
	b = le.AppendUint32(b, other.run)
	b = le.AppendUint32(le.AppendUint32(b, d.challengeAfter(p, p.silences)), p.met)
	b = le.AppendUint64(le.AppendUint64(b, rank), echoRank)
	return le.AppendUint32(le.AppendUint32(b, d.challengeAfter(p, p.longSilences)), p.asked.number)
}

// trailer is what Append has added, as its receiver reads it.
type trailer struct {
	stamp, echo, other stamp
	rank, echoRank     uint64
	// The first two are the sender's challenges, and the others the receiver's.
	challenge, longChallenge, seen, met uint32
}

func readTrailer(b []byte) trailer {
	le, rest := binary.LittleEndian, b[2*stampBytes:]
	t := trailer{
		stamp: readStamp(b), echo: readStamp(b[stampBytes:]), other: stamp{position: le.Uint64(rest), run: le.Uint32(rest[8:])},
		challenge: le.Uint32(rest[12:]), met: le.Uint32(rest[16:]),
	}
	if t.longChallenge, t.seen = t.challenge, t.met; len(b) >= Bytes {
		rest = b[format6Bytes:]
		t.rank, t.echoRank, t.longChallenge, t.seen = le.Uint64(rest), le.Uint64(rest[8:]), le.Uint32(rest[16:]), le.Uint32(rest[20:])
	}
	return t
}

// Verdict is what a frame's stamps show.
type Verdict int

const (
	// Hold means that the sender's replicas must not be heeded. It has yet to answer a challenge, or has had a later incarnation.
	Hold Verdict = iota
	// HeedIfNeeded means that the sender has seen the challenge, and so all that this node knows of it, but still waits for
	// some partner. It may be heeded in those shards which can have done nothing without this node.
	HeedIfNeeded
	// Heed means that nothing speaks against the frame.
	Heed
	// RolledBack means that this machine has been rolled back.
	RolledBack
)

// Take is given what a peer has appended to a frame.
func (d *Detector) Take(from api.NodeID, b []byte, now time.Duration) Verdict {
	p := d.peer(from)
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(b) < format6Bytes {
		p.echoed = d.takenInAll.Load() // The peer runs an earlier release, and has no better answer.
		d.noteFrame(p, now)
		p.verdict = Heed
		return p.expect(now)
	}
	own, t := d.stampFor(p), readTrailer(b)
	if d.isBehind(own, &t) {
		return RolledBack
	}
	if admitted := p.admit(&t); !admitted {
		return Hold
	}
	p.taken++
	takenInAll := d.takenInAll.Add(1)
	if t.echo.run == own.run {
		p.echoed = max(p.echoed, t.echo.takenInAll)
	}
	d.noteChallenges(p, &t, takenInAll, now)
	d.noteFrame(p, now)
	switch challenge := d.challengeAfter(p, p.silences); {
	case !p.watched, t.met == challenge:
		p.verdict = Heed
	case t.seen == challenge:
		p.verdict = HeedIfNeeded
	default:
		p.verdict = Hold
	}
	return p.expect(now)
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
	heard := p.heard.append(nil)
	for _, rank := range p.ranks.heard {
		heard = binary.LittleEndian.AppendUint64(heard, rank)
	}
	return Record{heard, p.taken}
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
	for at := stampBytes; at+8 <= len(r.Heard); at += 8 {
		p.ranks.add(binary.LittleEndian.Uint64(r.Heard[at:]))
	}
}

func (d *Detector) stampFor(p *peer) stamp {
	return stamp{uint32(d.cfg.Incarnation), uint32(d.cfg.Run), d.position.Load(), p.taken, d.takenInAll.Load(), p.stored}
}

func (d *Detector) isBehind(own stamp, t *trailer) bool {
	switch echo, other := t.echo, t.other; {
	case echo.incarnation != own.incarnation:
		if !outranks(t.echoRank, d.cfg.Rank) {
			return false
		}
		// Two peers may race here. If the lower rank is left, the node starts again twice.
		d.outrankedBy.Store(max(d.outrankedBy.Load(), t.echoRank))
		return true
	case echo.stored > own.stored, other.run != own.run && other.position > d.cfg.Start:
		return true
	case echo.run != own.run:
		return echo.position > d.cfg.Start
	default:
		return echo.taken > own.taken || echo.takenInAll > own.takenInAll || echo.position > own.position
	}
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
