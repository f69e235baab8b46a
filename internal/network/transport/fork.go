package transport

import (
	"slices"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// If an operator has given up each side of a partition on the other, the two sides have forked. Until one
// has given way their replicas must not talk, or each side would carry out the other's give-ups too.

// eras returns those of this node's copy of the catalog, if it has one.
func (t *Transport) eras() []uint64 {
	select {
	case <-t.ready:
		return t.host.View().Eras()
	default:
		return nil
	}
}

// keepOnlyEras strips a frame from the other side of a fork to the one message that ends the fork.
func keepOnlyEras(data []byte) ([]byte, error) {
	var frame wire.Frame
	if err := frame.UnmarshalVTUnsafe(data); err != nil {
		return nil, err
	}
	frame.Envelopes = slices.DeleteFunc(frame.Envelopes, func(e *wire.Envelope) bool { return e.GetRequest().GetCatalog().GetEras() == nil })
	return frame.MarshalVT()
}
