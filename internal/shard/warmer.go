package shard

// Warmer is a Leader that holds lookups at the start of its term, until other shards have answered it.
type Warmer interface {
	// WarmsUp reports whether it still does.
	WarmsUp() bool
}
