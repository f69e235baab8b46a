package shard

// Idler is a Leader that can do without most of its ticks while nobody uses its shard.
//
// The host then lets the replica sleep: it calls Tick and Report only between once a second and once a minute, the more
// seldom the more replicas the node has. The replica wakes when it is sent a request, when it proposes, when one of its
// timers or calls ends, when its shard or its table changes in the view, and when the health or the disk of one of its
// nodes changes. A Leader that has slept gets a Tick before its next request.
type Idler interface {
	// Idle reports whether all that Tick has to do, and any change of the Report, can wait for a minute.
	Idle() bool
}
