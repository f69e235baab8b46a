package txn

import (
	"encoding/binary"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A row's key is the ledger's prefix, one of these, and the transaction's id.
const (
	preparedRow = 'p' // → wire.TxnBranch
	decisionRow = 'd' // → wire.TxnDecision
)

// Ledger is the replicated state of a shard's transactions, so only applied commands may change it.
//
// Its entries usually last for milliseconds. It therefore keeps them in memory, and stores only those that
// are still there when the replica saves its state. Most never reach the engine.
type Ledger struct {
	prefix    byte
	prepared  []*Prepared // in the order of their numbers
	decisions []*decision
	// count is the number of the latest prepared branch.
	count uint64
	// ended has the keys of the rows that the next Save deletes.
	ended [][]byte
}

// Prepared is a branch that has been logged, and waits for its home's decision.
type Prepared struct {
	*wire.TxnBranch
	// number tells which branches were prepared before some instant. It differs between replicas.
	number uint64
	saved  bool
	// waits belongs to the leader, and has the reads that wait for the branch's end. Open requests bound it.
	waits []*wait
}

type decision struct {
	*wire.TxnDecision
	saved bool
}

// OpenLedger reads the ledger whose rows begin with a prefix.
func OpenLedger(space kv.Reader, prefix byte) *Ledger {
	l := &Ledger{prefix: prefix}
	space.Scan([]byte{prefix}, []byte{prefix + 1}, false, func(key, value []byte) bool {
		if key[1] == preparedRow {
			b := &wire.TxnBranch{}
			wire.MustDecode(b, slices.Clone(value))
			l.Prepare(b).saved = true
		} else {
			d := &wire.TxnDecision{}
			wire.MustDecode(d, value)
			l.decisions = append(l.decisions, &decision{d, true})
		}
		return true
	})
	return l
}

func (l *Ledger) rowKey(kind byte, t *wire.TxnID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{l.prefix, kind}, t.Leader), t.Sequence)
}

// Save brings the rows up to date. It must be called whenever the machine's state is saved.
func (l *Ledger) Save(space kv.Space) {
	for _, key := range l.ended {
		space.Delete(key)
	}
	l.ended = nil
	for _, p := range l.prepared {
		if !p.saved {
			p.saved = true
			space.Set(l.rowKey(preparedRow, p.Id), wire.Encode(p.TxnBranch))
		}
	}
	for _, d := range l.decisions {
		if !d.saved {
			d.saved = true
			space.Set(l.rowKey(decisionRow, d.Id), wire.Encode(d.TxnDecision))
		}
	}
}

// Prepare keeps a branch, which must not be changed until it has been taken out again.
func (l *Ledger) Prepare(b *wire.TxnBranch) *Prepared {
	l.count++
	p := &Prepared{TxnBranch: b, number: l.count}
	l.prepared = append(l.prepared, p)
	return p
}

// AllPrepared returns the prepared branches, which the caller must not change.
func (l *Ledger) AllPrepared() []*Prepared { return l.prepared }

// Take removes a prepared branch and returns it. A leader resolves only what is prepared, and only once.
func (l *Ledger) Take(t *wire.TxnID) *wire.TxnBranch {
	at := slices.IndexFunc(l.prepared, func(p *Prepared) bool { return idOf(p.Id) == idOf(t) })
	p := l.prepared[at]
	if l.prepared = slices.Delete(l.prepared, at, at+1); p.saved {
		l.ended = append(l.ended, l.rowKey(preparedRow, t))
	}
	return p.TxnBranch
}

// Decide keeps a decision, which must not be changed afterwards.
func (l *Ledger) Decide(d *wire.TxnDecision) { l.decisions = append(l.decisions, &decision{d, false}) }

func (l *Ledger) findDecision(t *wire.TxnID) int {
	return slices.IndexFunc(l.decisions, func(d *decision) bool { return idOf(d.Id) == idOf(t) })
}

// Forget removes a decision, if it is there.
func (l *Ledger) Forget(t *wire.TxnID) {
	at := l.findDecision(t)
	if at < 0 {
		return
	}
	if l.decisions[at].saved {
		l.ended = append(l.ended, l.rowKey(decisionRow, t))
	}
	l.decisions = slices.Delete(l.decisions, at, at+1)
}

// Open returns how many prepared branches and decisions there are.
func (l *Ledger) Open() int { return len(l.prepared) + len(l.decisions) }

// Changes reports whether some prepared branch changes a record that an answer shows.
func (l *Ledger) Changes(shows func(key []byte) bool) bool {
	return slices.ContainsFunc(l.prepared, func(p *Prepared) bool { return p.changes(shows) })
}

func (p *Prepared) changes(shows func(key []byte) bool) bool {
	return slices.ContainsFunc(p.Parts, func(c *wire.Commit) bool { return c.Op != wire.Commit_ABORT && shows(c.Key) })
}

func (p *Prepared) concerns(index api.ShardID) bool {
	return slices.ContainsFunc(p.Change.Mutations, func(e *wire.Mutation) bool { return e.Shard == index })
}

// Watermark returns the resolved watermark that an index shard may be told. The shard's own passes a prepared
// attempt, which can still commit. The index shard would then drop its claims and its leave marks.
func (l *Ledger) Watermark(index api.ShardID, resolved *wire.Attempt) *wire.Attempt {
	for _, p := range l.prepared {
		if p.Change.Attempt.Before(resolved) && p.concerns(index) {
			resolved = p.Change.Attempt
		}
	}
	return resolved
}

// Horizon takes the shard's last commit time, and returns the time up to which no further change can appear.
// A prepared branch is applied at the time that its home gives it, which may by then be in the shard's past.
func (l *Ledger) Horizon(timeUs int64) int64 {
	for _, p := range l.prepared {
		if p.TimeUs <= timeUs && p.changes(func([]byte) bool { return true }) {
			timeUs = p.TimeUs - 1
		}
	}
	return timeUs
}
