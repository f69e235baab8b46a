// Package leadership is the one policy for which voter of a shard should lead it.
//
// Each shard has a preferred leader, which the catalog chooses. Each lane measures the load of the shards that it leads
// and how late it is, and tells its peers its [Room]. From those, [Lane.Choose] decides at each tick whether a leader
// hands over, to whom, and why:
//
//   - One that must go, as when its node stops, goes to the first voter in [Order].
//   - One on a sick node goes to the first voter that has room for its load, and that is ready to lead if any is.
//   - One on a late lane goes to the first that also is far less late, a few at a time.
//   - Any other goes to its preferred leader, a few at a time, if that has room and is not much later than this lane.
//
// So when no voter has room, nothing moves. A lane that has given load away takes what it kept for its capacity, and
// has no more room than that for a while. That keeps leaders from going to and fro.
//
// The package has no clock and does no I/O. Nothing in it can change an answer. journal/cluster/one-leader-policy.md has the reasons.
package leadership
