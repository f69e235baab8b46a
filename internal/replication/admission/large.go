package admission

import (
	"maps"
	"sync"
	"time"
)

// All of a node's writes share its log and its links, so a small write waits for every large one that is ahead of it
// there. While other tenants are writing, an account's large writes are therefore spaced out before they get that far.
// journal/large-neighbours.md has the measurements.

const (
	// LargeWriteBytes is the size from which a write is large.
	LargeWriteBytes = 64 << 10
	// Each byte of a large write puts the account's next one off by this long, which makes 33 MB a second.
	largeByteTime = 30 * time.Nanosecond
	// A write that would have to wait longer is refused.
	maxLargeWait = time.Second
)

// LargeWrites gives each large write its time. It is safe for concurrent use, and the zero value is ready.
type LargeWrites struct {
	mu sync.Mutex
	// nextAt has the accounts whose next write would have to wait. Their open requests bound it.
	nextAt map[uint64]time.Duration
}

// Book returns how long a write of some size should wait, or false if it is to be refused.
func (l *LargeWrites) Book(now time.Duration, account uint64, bytes int) (wait time.Duration, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.nextAt == nil {
		l.nextAt = map[uint64]time.Duration{}
	}
	maps.DeleteFunc(l.nextAt, func(_ uint64, at time.Duration) bool { return at <= now })
	if wait = max(l.nextAt[account]-now, 0); wait > maxLargeWait {
		return 0, false
	}
	l.nextAt[account] = now + wait + time.Duration(bytes)*largeByteTime
	return wait, true
}
