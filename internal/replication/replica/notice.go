package replica

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A follower that applies each entry as it commits fetches its shard's whole state from memory for one command,
// and goes through Raft once more for it. Nobody waits for that. So a busy node's leaders give notice of their
// commits in bulk: their appends repeat an old commit index until about one batch for the engine has gathered.
// To Raft that is only news that is late. The price is that a new leader has up to one such batch left to apply.

const (
	// Followers learn the commit index from the next entry, or after this long.
	promptNotice = 20 * time.Millisecond
	// In bulk, they learn it after this long, or after saveBytes of entries.
	bulkNotice = 250 * time.Millisecond
)

// notice is the commit index that the followers were last given, and what has happened since.
type notice struct {
	commit uint64
	at     time.Duration
	bytes  int // proposed since
}

// noticeDelay returns how long a commit may go untold. A change of the group is told promptly, since the
// next step of a move waits for it, and so are the catalog's commits.
func (t *term) noticeDelay() time.Duration {
	r := t.r
	if !r.set.busy || r.shard == api.CatalogShard || t.leader == nil || t.changing || t.notice.commit < r.applied.Group.Index {
		return promptNotice
	}
	return bulkNotice
}

// commitToTell returns the commit index for an append, given the true one.
func (t *term) commitToTell(commit uint64, now time.Duration) uint64 {
	if n := &t.notice; t.noticeDelay() == promptNotice || now-n.at >= bulkNotice || n.bytes >= saveBytes {
		*n = notice{commit: commit, at: now}
	}
	return t.notice.commit
}
