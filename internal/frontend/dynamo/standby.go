package dynamo

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// checkCurrent refuses a standby's ConsistentRead. The shards cannot, since other reads of a table are the same to them.
func (t table) checkCurrent(consistent bool) error {
	if consistent && t.Standby != nil {
		return topology.NotCurrent(t.Table)
	}
	return nil
}

// noteLag takes the outcome of a get.
func (c *call) noteLag(reply *api.GetReply, err *api.Error) {
	if lag := max(reply.GetLagMs(), err.GetLagMs()); lag > c.lagMs {
		c.lagMs = lag
		setLag(c.header, &lag)
	}
}
