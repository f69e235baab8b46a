package api

// ShardLagMs returns how far the shard that made a page is behind its own cluster's table, or nil if that is unknown.
func (r *QueryReply) ShardLagMs() *uint32 { return shardLag(r.LagMs, r.StandbyMs) }

// ShardLagMs is as that of a [QueryReply].
func (r *ScanReply) ShardLagMs() *uint32 { return shardLag(r.LagMs, r.StandbyMs) }

func shardLag(lagMs *uint32, standbyMs uint32) *uint32 {
	if lagMs == nil {
		return nil
	}
	return new(*lagMs - min(standbyMs, *lagMs))
}
