package sim

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// After a long outage a parent has some 20,000 rows of results and changes, which take minutes in small pulls. So a
// copy may outlast the deadline of settle, for as long as it earns that itself. Its pulls stay small, since a larger
// one could pass the very place where a copy is stuck.

const (
	// Each scan must get further than it has ever been at least so often. A lane that has clients gives all its copies
	// an eighth of the time. A step has as long to begin, and to end after its last scan.
	copyGrace = 5 * time.Second
	// Unless pulls are tiny, the scans together must bring so many full ones a second.
	leastPace = 4
	// A scan that has had so long must also gain on its parent's writes.
	mustGainAfter = 3 * settleTimeout
	// A catalog that began steps without end would earn time for ever.
	longestResharding = 20 * settleTimeout
	// These are the first bytes of the keys that a child copies (base/rows.go).
	copiedPrefixes = "fijprtux"
)

// copyWatch follows the copies during one call of settle.
type copyWatch struct {
	*world
	began time.Duration
	scans map[[2]api.ShardID]*copyScan // by child and parent
	// begunAgain holds the children that have thrown a copy away.
	begunAgain map[api.ShardID]bool
	// The scans have brought so many rows since pacedAt. slow says that they have once brought too few.
	rows    int
	pacedAt time.Duration
	slow    bool
	// steppedAt is when each table last had a step that advanced.
	steppedAt map[api.TableID]time.Duration
}

// copyScan is one child's way through the rows of one parent.
type copyScan struct {
	furthest   []byte
	ended      bool
	advancedAt time.Duration
	// The parent had rowsAhead rows from the cursor on at countedAt.
	rowsAhead int
	countedAt time.Duration
	outrun    bool
}

func (w *world) watchCopies() *copyWatch {
	return &copyWatch{
		world: w, began: w.now, pacedAt: w.now,
		scans: map[[2]api.ShardID]*copyScan{}, begunAgain: map[api.ShardID]bool{}, steppedAt: map[api.TableID]time.Duration{},
	}
}

func (c *copyWatch) scan(child, parent api.ShardID) *copyScan {
	key := [2]api.ShardID{child, parent}
	if c.scans[key] == nil {
		c.scans[key] = &copyScan{advancedAt: c.now}
	}
	return c.scans[key]
}

func (c *copyWatch) notePull(child api.ShardID, pulled *wire.Pulled) {
	to := pulled.To
	if to == nil {
		c.begunAgain[child] = true
		return
	}
	s := c.scan(child, to.Parent)
	if s.ended || !to.Scanned && bytes.Compare(to.Cursor, s.furthest) <= 0 {
		return
	}
	s.furthest, s.ended = bytes.Clone(to.Cursor), to.Scanned
	s.advancedAt, c.rows = c.now, c.rows+len(pulled.Scanned)
	for range kv.Table(pulled.Table).All {
		c.rows++
	}
	if !s.ended && c.now > max(c.began+mustGainAfter, s.countedAt+settleTimeout) {
		ahead := c.rowsFrom(to.Parent, s.furthest)
		s.outrun = s.outrun || s.countedAt != 0 && ahead >= s.rowsAhead
		s.rowsAhead, s.countedAt = ahead, c.now
	}
}

func (w *world) rowsFrom(shard api.ShardID, cursor []byte) (rows int) {
	w.truths[shard].leader().replicas[shard].space.Scan(cursor, nil, false, func(key, _ []byte) bool {
		if strings.IndexByte(copiedPrefixes, key[0]) >= 0 {
			rows++
		}
		return true
	})
	return rows
}

// excuses reports whether a table is being resharded, and has earned more time for that.
func (c *copyWatch) excuses(t *api.Table) bool {
	if c.resharding == nil || c.resharding.pullRows == 0 || !c.keepsPace() || c.now > c.began+longestResharding || c.stall(t) != "" {
		return false
	}
	if len(t.Steps) > 0 {
		c.steppedAt[t.Id] = c.now
	}
	return c.now < c.steppedAt[t.Id]+copyGrace
}

// keepsPace judges the scans together, once in each settleTimeout.
func (c *copyWatch) keepsPace() bool {
	if rows := c.resharding.pullRows; rows != tinyPulls && c.now > c.pacedAt+settleTimeout {
		c.slow = c.slow || c.rows < leastPace*rows*int(settleTimeout/time.Second)
		c.rows, c.pacedAt = 0, c.now
	}
	return !c.slow
}

// stall names a copy of a table that has earned no more time, if there is any.
func (c *copyWatch) stall(t *api.Table) string {
	for _, step := range t.Steps {
		var advancedAt time.Duration
		for _, child := range shardsOf(step.Children) {
			for _, parent := range shardsOf(step.Parents) {
				s := c.scan(child, parent)
				switch advancedAt = max(advancedAt, s.advancedAt); {
				case c.begunAgain[child]:
					return fmt.Sprintf("shard %d has begun its copy again", child)
				case s.ended:
				case c.now > s.advancedAt+copyGrace:
					return fmt.Sprintf("shard %d gets no further in copying shard %d", child, parent)
				case s.outrun:
					return fmt.Sprintf("shard %d does not gain on the writes of shard %d", child, parent)
				}
			}
		}
		if c.now > advancedAt+copyGrace {
			return fmt.Sprintf("shards %v have all rows, but their step does not end", shardsOf(step.Children))
		}
	}
	return ""
}

// stalls tells of every table's, for the end of a message.
func (c *copyWatch) stalls() (all string) {
	if c.slow {
		all = "; the copies do not keep their pace"
	}
	for _, t := range c.view.Tables() {
		if stall := c.stall(t); stall != "" {
			all += "; " + stall
		}
	}
	return all
}
