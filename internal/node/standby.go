package node

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// standByMisses is how many times in a row the other process must fail to answer.
const standByMisses = 3

// superseded ends a run because another process has recovered from a copy of its disk.
type superseded struct {
	self    *wire.Identity
	address string
	dialer  *transport.Dialer
}

func (s superseded) Error() string {
	return "a copy of this node's disk has been started at " + s.address
}

// standBy waits, with its ports closed, for as long as the other process runs, and reports whether to start again.
// Starting would be safe at any time, since it supersedes the other in turn. But the two would then take turns for ever.
func (s superseded) standBy(ctx context.Context, log *slog.Logger) bool {
	log.Error("a copy of this node's disk has been started elsewhere, so this process stands by; stop one of the two", "at", s.address)
	for misses := 0; misses < standByMisses; misses++ {
		if !sleep(ctx, time.Second) {
			return false
		}
		if s.otherRuns(ctx) {
			misses = -1
		}
	}
	log.Warn("the copy does not answer, so this process starts again")
	return true
}

func (s superseded) otherRuns(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	var found *wire.Identity
	err := s.dialer.Ask(s.address, func(peer wire.PeerClient) (err error) {
		found, err = peer.Identify(ctx, &emptypb.Empty{})
		return err
	})
	return err == nil && found.GetNode().GetStore() == s.self.Node.Store
}
