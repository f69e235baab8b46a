package transport

import (
	"fmt"

	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// TooOld yields an error once a peer has said that the cluster is at a data format
// that this node does not know. No peer will then take its frames, so it must stop.
func (t *Transport) TooOld() <-chan error { return t.tooOld }

// clusterFormat is the data format that this node knows its cluster to be at, or 0.
func (t *Transport) clusterFormat() uint32 {
	select {
	case <-t.ready:
		return t.host.View().Format
	default:
		return 0
	}
}

// checkFormats fails unless each end of a connection knows the format that the other is at.
// Either may be behind on that, so only one that is too new counts.
func (t *Transport) checkFormats(peer *wire.Identity, peerIsAt uint32) error {
	self := t.Identity()
	if self.Cluster == 0 || peer.GetCluster() != self.Cluster {
		return nil // It is refused for that.
	}
	if known := version.Of(self.Node); peerIsAt > known.Newest {
		err := fmt.Errorf("this node cannot be part of its cluster: %w", known.Check(peerIsAt))
		select {
		case t.tooOld <- err:
		default:
		}
		return err
	}
	if known, at := version.Of(peer.Node), t.clusterFormat(); at > known.Newest {
		return fmt.Errorf("node %q cannot be part of this cluster: %w", peer.Node.GetName(), known.Check(at))
	}
	return nil
}
