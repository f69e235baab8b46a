package host

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rollback"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica from a lost branch of history has terms, entries and give-ups that could pass for this branch's. So every frame names the catalog era
// and the version of its sender's catalog, and one from outside this node's history carries only what the agents need to compare theirs.
// As a rule this node is merely behind, and catches up within a round trip.

// sendFrame stamps a frame and sends it. It returns the buffer, which may have grown. Any goroutine may call it.
func (p *endpoint) sendFrame(to api.NodeID, frame []byte, patience time.Duration) []byte {
	h := p.host
	if h.isRolledBack() {
		return frame
	}
	history := h.View().History()
	if era := history.CatalogEra(); era != 0 {
		frame = protowire.AppendFixed64(protowire.AppendTag(frame, 2, protowire.Fixed64Type), era)
	}
	frame = protowire.AppendVarint(protowire.AppendTag(frame, 3, protowire.VarintType), history.Version)
	if h.absences.Lasts() {
		frame = protowire.AppendVarint(protowire.AppendTag(frame, 100, protowire.VarintType), 1)
	}
	frame = protowire.AppendVarint(protowire.AppendTag(frame, 101, protowire.BytesType), rollback.Bytes)
	frame = h.rollbacks.Append(frame, to)
	if h.links.Detoured(to) {
		h.links.Send(to, frame, patience)
	} else {
		p.network.Send(to, frame, patience)
	}
	return frame
}

// filter returns the envelopes of a peer's frame that may be heeded.
func (h *Host) filter(from api.NodeID, frame *wire.Frame) []*wire.Envelope {
	frame.Envelopes = h.checkStamps(from, frame)
	if h.isRolledBack() {
		return nil
	}
	if heeded := h.standing.Load().Heeded; heeded != nil && !heeded[from] {
		return nil
	}
	view := h.View()
	history := view.History()
	foreign := frame.CatalogEra != history.CatalogEra() && !history.Has(frame.CatalogEra, frame.Version)
	if (foreign || frame.Version > view.Version && view.Node(from) == nil) && h.control.lane.Backlog() <= maxBacklog {
		h.Met(from)
	}
	if !foreign {
		h.noteView(from, frame.Version)
		if h.control.escrows.unproven.Load() {
			return withoutReplicasTalk(frame.Envelopes)
		}
		if frame.Absent {
			return h.withoutAbsentSupport(frame.Envelopes)
		}
		return frame.Envelopes
	}
	// A catalog answers only those who are of its history.
	return slices.DeleteFunc(frame.Envelopes, func(e *wire.Envelope) bool {
		request := e.GetRequest().GetCatalog()
		return e.ToShard != 0 || request.GetHistory() == nil && request.GetNews() == nil && e.GetReply().GetCatalog() == nil
	})
}
