package shard

import "time"

// OtherShardsPatience is how long a build's job may wait for other shards before it takes one of them to be down.
const OtherShardsPatience = 250 * time.Millisecond

// FinishWithin is for a background job that calls other shards. A lane runs only a few such jobs at a time, so one that
// waited for a shard which is down would hold up all the rest until its timeout. The job therefore loses its place
// after some patience, and goes on without. It calls the result in place of finish, and may do so more than once.
func FinishWithin(term Term, patience time.Duration, finish func()) (leaveLane func()) {
	finished := false
	leaveLane = func() {
		if !finished {
			finished = true
			finish()
		}
	}
	term.After(patience, leaveLane)
	return leaveLane
}
