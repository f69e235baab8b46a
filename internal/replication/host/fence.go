package host

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A replica from a lost branch of history has terms, entries and give-ups that could pass for this branch's. So every frame
// names the timeline of its sender's catalog, and nodes on different ones only compare their copies. As a rule one is merely
// behind, and catches up within a round trip. If they have forked, the agent of one sets its store aside.

// send stamps a frame and sends it. It returns the buffer, which may have grown.
func (h *Host) send(to api.NodeID, frame []byte, patience time.Duration) []byte {
	if timeline := h.View().History().Timeline(); timeline != 0 {
		frame = protowire.AppendFixed64(protowire.AppendTag(frame, 2, protowire.Fixed64Type), timeline)
	}
	h.cfg.Network.Send(to, frame, patience)
	return frame
}

// fence returns the envelopes of a peer's frame that may be heeded.
func (h *Host) fence(from api.NodeID, frame *wire.Frame) []*wire.Envelope {
	foreign, heeded := frame.Timeline != h.View().History().Timeline(), h.heeded.Load()
	if !foreign && heeded == nil {
		return frame.Envelopes
	}
	if foreign && h.control.lane.Backlog() <= maxBacklog {
		h.Met(from)
	}
	// While heeded is set, the catalog may be about to begin a timeline. See guard in replica/canvass.go.
	return slices.DeleteFunc(frame.Envelopes, func(e *wire.Envelope) bool {
		switch catalog := e.GetRequest().GetCatalog(); {
		case e.GetHeartbeat() != nil, catalog.GetHistory() != nil:
			return false
		case catalog.GetNews() != nil:
			return heeded != nil && !(*heeded)[from] && !catalog.GetNews().Served
		default:
			return foreign || !(*heeded)[from]
		}
	})
}
