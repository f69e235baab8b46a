package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// link carries frames one way between two machines. As the real transport
// does, it keeps their order and may lose any of them.
type link struct {
	// Faults overlap, so each counts how many hold. A detour gets round a link that is
	// broken. It does not get round one that is cut, so that a trap can part any two machines.
	cut, broken, noisy, slow int
	// A frame is lost if this rises while it is on its way.
	resets int
	// unansweredSince is 0 while frames get through and back.
	unansweredSince time.Duration
	// busyUntil is when the last frame arrives. A stall pushes it out.
	busyUntil time.Duration
}

func (l *link) down() bool { return l.cut > 0 || l.broken > 0 }

func (w *world) latency() time.Duration {
	return 20*time.Microsecond + w.upTo(w.networkDelay)
}

// clientLatency now and then outlasts the client's timeout.
func (w *world) clientLatency() time.Duration {
	if !w.healed && w.chance(1) {
		return w.upTo(2 * time.Second)
	}
	return w.latency()
}

// outbox holds a process's frames for one node while they have patience, as the real transport does.
type outbox struct {
	frames []byte
	sentAt time.Duration
}

// Send makes a process a host.Network.
func (p *process) Send(node api.NodeID, frame []byte, patience time.Duration) {
	if p.outboxes[node] == nil {
		p.outboxes[node] = &outbox{}
	}
	o := p.outboxes[node]
	flush := func() {
		if frames := o.frames; len(frames) > 0 {
			o.frames, o.sentAt = nil, p.now
			p.transmit(node, frames)
		}
	}
	// The frames that leave together are joined into one, but a detour is taken only as a frame by itself.
	if len(o.frames) > 0 && detourIn(frame) != nil {
		flush()
	}
	o.frames = append(o.frames, frame...)
	if wait := o.sentAt + patience - p.now; wait > 0 {
		p.later(wait, flush)
	} else {
		flush()
	}
}

func (p *process) transmit(node api.NodeID, frame []byte) {
	var header [16]byte
	binary.BigEndian.PutUint64(header[:], uint64(p.now))
	binary.BigEndian.PutUint32(header[8:], uint32(p.node))
	binary.BigEndian.PutUint32(header[12:], uint32(node))
	_, _ = p.digest.Write(header[:])
	_, _ = p.digest.Write(frame)

	to := p.homes[node]
	if to == nil {
		return // It has joined, but does not know yet.
	}
	l := &p.machine.links[to.number]
	p.awaitAnswer(l, to, node)
	switch q := to.process; {
	case l.down(), p.detoursRoundCut(frame), l.noisy > 0 && p.chance(20), to.dark:
	case to.disk.node != node && (q != nil || to.joining):
		p.dial(to)
		p.later(p.latency(), func() {
			p.host.Disconnected(node)
			p.host.Supplanted(node)
		})
		if q != nil && p.host.View().Node(q.node) == nil {
			p.later(p.latency(), func() { p.host.Met(q.node) })
		}
	case q == nil:
		p.later(p.latency(), func() { p.host.Disconnected(node) })
	default:
		if p.echoes > 0 {
			frame = p.echo(to, frame)
		}
		p.deliver(l, q, frame)
		if l.noisy > 0 && p.chance(20) {
			p.deliver(l, q, frame)
		}
	}
}

// detoursRoundCut reports whether a frame is a detour between two machines that are cut apart.
func (p *process) detoursRoundCut(data []byte) bool {
	if !slices.ContainsFunc(p.machines, (*machine).hasCut) {
		return false
	}
	path := detourIn(data).GetPath()
	if path == nil {
		return false
	}
	from, to := p.homes[path[0]], p.homes[path[len(path)-1]]
	return from != nil && to != nil && from.links[to.number].cut > 0
}

func detourIn(data []byte) *wire.Detour {
	var frame wire.Frame
	if frame.UnmarshalVTUnsafe(data) != nil || len(frame.Envelopes) != 1 {
		return nil
	}
	return frame.Envelopes[0].GetDetour()
}

func (m *machine) hasCut() bool {
	return slices.ContainsFunc(m.links[:], func(l link) bool { return l.cut > 0 })
}

// without takes some envelopes from a frame, or from the one that it carries to a machine by a detour.
func (m *machine) without(data []byte, lost func(*wire.Envelope) bool) []byte {
	var frame wire.Frame
	wire.MustDecode(&frame, data)
	frame.Envelopes = slices.DeleteFunc(frame.Envelopes, func(e *wire.Envelope) bool {
		if d := e.GetDetour(); d != nil && d.Path[len(d.Path)-1] == m.disk.node {
			d.Frame = m.without(d.Frame, lost)
		}
		return lost(e)
	})
	return wire.Encode(&frame)
}

func (p *process) awaitAnswer(l *link, to *machine, node api.NodeID) {
	frozen := to.process != nil && to.process.thawAt > p.now
	switch {
	case !l.down() && !to.links[p.machine.number].down() && !to.dark && !frozen:
		l.unansweredSince = 0
	case l.unansweredSince == 0:
		l.unansweredSince = p.now
	case p.now-l.unansweredSince > p.giveUpAfter:
		l.unansweredSince = p.now
		p.later(0, func() { p.host.Disconnected(node) })
	}
}

func (p *process) deliver(l *link, to *process, frame []byte) {
	delay := p.latency()
	if l.slow > 0 {
		delay += p.upTo(300 * time.Millisecond)
	}
	l.busyUntil = max(l.busyUntil, p.now+delay)
	frame, resets := to.machine.withoutSilenced(to.machine.withoutParted(p.machine, bytes.Clone(frame))), l.resets
	to.later(l.busyUntil-p.now, func() {
		if l.resets == resets {
			to.receive(p.node, to.machine.withoutNews(frame))
		}
	})
}

// echo delivers some of a frame's messages about the restart rule much later,
// to whichever run is there by then, and returns what is to be delivered now.
// That is worse than the real transport does, but that rule claims to need no order.
// The answers to marks come late too, though in time for their callers.
func (p *process) echo(to *machine, data []byte) []byte {
	var frame wire.Frame
	wire.MustDecode(&frame, data)
	node := to.disk.node
	frame.Envelopes = slices.DeleteFunc(frame.Envelopes, func(e *wire.Envelope) bool {
		within := longest
		if e.GetReply().GetMarkedBy() != 0 {
			within = time.Second / 2
		} else if e.GetRejoinQuery() == nil && e.GetRejoinAnswer() == nil && e.GetCrashVector() == nil || p.chance(50) {
			return false
		}
		late := wire.Encode(&wire.Frame{Envelopes: []*wire.Envelope{e}, CatalogEra: frame.CatalogEra, Version: frame.Version})
		p.after(between(p.schedule, 0, within), func() {
			if q := p.processOf(node); q != nil && !p.healed {
				q.do(func() { q.receive(p.node, late) })
			}
		})
		return within < longest || p.chance(30)
	})
	return wire.Encode(&frame)
}

func (p *process) receive(from api.NodeID, frame []byte) {
	p.tellFrame(from, frame)
	if err := p.host.Receive(from, frame); err != nil {
		panic(err)
	}
}
