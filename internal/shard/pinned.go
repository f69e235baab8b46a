package shard

// Pinner is a Leader that may at times serve what a successor could not.
type Pinner interface {
	// Pinned reports whether that is so now. The host then hands over only if it must.
	Pinned() bool
}
