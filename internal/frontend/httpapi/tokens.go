package httpapi

import (
	"context"

	"github.com/ledgerline/ledgerline/internal/meta/token"
)

type obsoleteBody struct {
	common
	Token string `json:"token"`
}

type obsoleteReply struct {
	Token string `json:"token"`
}

// obsoleteTokens lets a session that has no copy of the catalog forget the shards that have been split or merged.
func (s server) obsoleteTokens(ctx context.Context, _ target, b obsoleteBody) (obsoleteReply, error) {
	t, err := token.Parse(b.Token)
	if err != nil {
		return obsoleteReply{}, err
	}
	view, err := s.view(ctx) // An old copy will do.
	if view.Version == 0 {
		return obsoleteReply{}, err
	}
	if t.Cluster != view.Cluster {
		return obsoleteReply{}, invalid("the token is from another cluster")
	}
	if t.Positions = token.Obsolete(view, t.Positions); len(t.Positions) == 0 {
		return obsoleteReply{}, nil
	}
	return obsoleteReply{t.String()}, nil
}
