package host

import (
	"sync/atomic"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A stall queues thousands of deliveries. If all were kept, the next collection would have to scan them, and so would
// stall the lanes again. So only the last ones of such a burst are kept: this many for each lane.
const keptDeliveries = 16

// delivery is one frame on its way to the lanes. It is used again once the last lane has taken
// its part, and so are its envelopes of Raft and of rounds (see wire.FrameReader). No lane may keep those.
type delivery struct {
	wire.FrameReader
	host *Host
	from api.NodeID
	// parts has two for each endpoint: one for its plain envelopes, and then one for its urgent ones.
	parts []part
	// filled is for whoever is posting: the parts that have envelopes. To look at all would fetch them all from memory.
	filled []*part
	// holders counts the parts that are posted, and whoever is posting them.
	holders atomic.Int32
}

// part is the envelopes of a delivery that one event of one lane takes.
type part struct {
	to        *endpoint
	urgent    bool
	envelopes []*wire.Envelope
	// held is what its large answers for clients are charged.
	held []*quota.Reservation
	// take is the event.
	take func()
}

// newDelivery returns an empty delivery, which the caller must release.
func (h *Host) newDelivery(from api.NodeID) *delivery {
	d, ok := h.deliveries.Get().(*delivery)
	if !ok {
		d = h.makeDelivery()
	}
	h.deliveriesInUse.Add(1)
	d.from = from
	d.holders.Store(1)
	return d
}

// makeDelivery is apart, since a variable that its closures captured would be allocated for every frame.
func (h *Host) makeDelivery() *delivery {
	d := &delivery{host: h, parts: make([]part, 2*len(h.endpoints))}
	for i := range d.parts {
		d.parts[i] = part{to: h.endpoints[i/2], urgent: i%2 == 1, take: func() { d.take(&d.parts[i]) }}
	}
	return d
}

func (d *delivery) release() {
	if d.holders.Add(-1) > 0 {
		return
	}
	d.Reset()
	if h := d.host; int(h.deliveriesInUse.Add(-1)) < keptDeliveries*len(h.endpoints) {
		h.deliveries.Put(d)
	}
}

// post gives envelopes to their lanes, in at most two posts for each lane.
func (d *delivery) post(envelopes []*wire.Envelope) {
	for _, e := range envelopes {
		i := 2 * d.host.endpointOf(e).number
		if isUrgent(e) {
			i++
		}
		p := &d.parts[i]
		if p.envelopes = append(p.envelopes, e); len(p.envelopes) == 1 {
			d.filled = append(d.filled, p)
		}
	}
	for _, p := range d.filled {
		if p.to.lane.Backlog() > maxBacklog {
			d.host.dropped.Add(1)
			p.empty()
			continue
		}
		p.chargeAnswers()
		d.holders.Add(1)
		p.to.post(p.urgent, p.take)
	}
	d.filled = d.filled[:0]
}

func (d *delivery) take(p *part) {
	for _, memory := range p.held {
		memory.Release()
	}
	for i, e := range p.envelopes {
		if i+1 < len(p.envelopes) && p.to.expect != nil {
			p.to.expect(p.envelopes[i+1].ToShard)
		}
		p.to.receive(d.from, e)
		if !p.urgent {
			p.to.lane.Yield()
		}
	}
	p.empty()
	d.release()
}

func (p *part) empty() {
	clear(p.envelopes)
	p.envelopes, p.held = p.envelopes[:0], nil
}

// chargeAnswers charges the large answers for clients until the lane takes them.
// A lane that is held up may be owed thousands, so one whose account has no room gives way to a refusal.
func (p *part) chargeAnswers() {
	for _, e := range p.envelopes {
		if e.Account == nil {
			continue
		}
		if memory := new(p.to.host.cfg.Memory.For(quota.Account(*e.Account))); memory.Grow(e.SizeVT()) {
			p.held = append(p.held, memory)
		} else {
			p.to.lane.Causes().Refuse(cause.Unknown, cause.CallerMemory)
			e.Body = noRoomFor(e)
		}
	}
}
