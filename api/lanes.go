package api

// LaneOf returns which of a node's lanes has a shard, counting from 0. Nodes with equally many lanes thus keep
// a shard's replicas on the same one. It hashes the id, since placement deals out consecutive ids in rounds.
func LaneOf(shard ShardID, lanes int) int {
	return int(uint64(uint32(shard)*0x9E3779B1) * uint64(lanes) >> 32)
}
