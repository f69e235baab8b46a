package dispatch

import (
	"os"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/poller"
)

// These switches are trials. The first is unsound: the second node neither admits nor counts the request.
var viaLanes, lanesRead = os.Getenv("X_FORWARD") != "", os.Getenv("X_LANEREAD") != ""

// PollerOf returns the poller of a shard's lane.
var PollerOf func(api.ShardID) *poller.Poller
