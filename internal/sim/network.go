package sim

import (
	"bytes"
	"encoding/binary"
	"time"
)

// link carries frames one way between two machines. As the real transport
// does, it keeps their order and may lose any of them.
type link struct {
	// Faults overlap, so each counts how many hold.
	cut, noisy, slow int
	// busyUntil is when the last frame arrives. A stall pushes it out.
	busyUntil time.Duration
}

func (w *world) latency() time.Duration {
	return 20*time.Microsecond + w.upTo(w.networkDelay)
}

// clientLatency now and then outlasts the client's patience.
func (w *world) clientLatency() time.Duration {
	if !w.healed && w.chance(1) {
		return w.upTo(2 * time.Second)
	}
	return w.latency()
}

// Send makes a process a host.Network.
func (p *process) Send(node uint32, frame []byte) {
	var header [16]byte
	binary.BigEndian.PutUint64(header[:], uint64(p.now))
	binary.BigEndian.PutUint32(header[8:], p.node)
	binary.BigEndian.PutUint32(header[12:], node)
	_, _ = p.digest.Write(header[:])
	_, _ = p.digest.Write(frame)

	to := p.homes[node]
	if to == nil {
		return // It has joined, but does not know yet.
	}
	l := &p.machine.links[to.number]
	switch q := to.process; {
	case l.cut > 0, l.noisy > 0 && p.chance(20), to.dark:
	case to.disk.node != node && (q != nil || to.joining):
		p.later(p.latency(), func() { p.host.Replaced(node) })
	case q == nil:
		p.later(p.latency(), func() { p.host.Disconnected(node) })
	default:
		p.deliver(l, q, frame)
		if l.noisy > 0 && p.chance(20) {
			p.deliver(l, q, frame)
		}
	}
}

func (p *process) deliver(l *link, to *process, frame []byte) {
	delay := p.latency()
	if l.slow > 0 {
		delay += p.upTo(300 * time.Millisecond)
	}
	l.busyUntil = max(l.busyUntil, p.now+delay)
	frame = p.withoutSilenced(bytes.Clone(frame))
	to.later(l.busyUntil-p.now, func() {
		to.tellFrame(p.node, frame)
		if err := to.host.Receive(p.node, frame); err != nil {
			panic(err)
		}
	})
}
