package index

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A claim that waits for an undecided one asks its source again this often, in case a push was lost.
const undecidedPause = 5 * time.Millisecond

// contest settles a claim for a value that another record holds here. The holder
// may have let it go, or may never have committed, and only its shard knows. If
// that shard cannot be reached, the claim runs out of time: it is never guessed.
func (l *leader) contest(req *shard.Request, source int, claim *wire.Intent) {
	before := l.rivals(claim)
	l.indexer.catchUp(before, req.Answered, func() { l.judge(req, source, claim, before) })
}

// judge may be called at any time once the sources of some holders have been caught
// up with. From then on, an entry of theirs shows an owner at an instant of this call.
func (l *leader) judge(req *shard.Request, source int, claim *wire.Intent, caughtUp []holder) {
	rivals := l.rivals(claim)
	for _, h := range rivals {
		if !h.claim && slices.ContainsFunc(caughtUp, func(b holder) bool { return bytes.Equal(b.key, h.key) }) {
			req.Fail(api.Errorf(api.Error_DUPLICATE, "another record has this value of unique index %q", l.index.Name))
			return
		}
	}
	if len(rivals) == 0 {
		l.intend(req, source, claim)
		return
	}
	value := string(claim.Key[:claim.RecordAt])
	w := &wait{left: 1, abandoned: req.Answered, done: func() { l.judge(req, source, claim, caughtUp) }}
	l.undecided[value] = append(l.undecided[value], w)
	askAgain := func() {
		if l.undecided.remove(value, w) {
			l.intend(req, source, claim)
		}
	}
	l.term.After(undecidedPause, askAgain)
}

// undecided holds, by value, the claims that wait for another's end. Open requests bound it.
type undecided map[string][]*wait

// wake lets them see at once what has become of their values.
func (u undecided) wake(mutations []*wire.Mutation) {
	for _, e := range mutations {
		waits := u[string(e.Key[:e.RecordAt])]
		delete(u, string(e.Key[:e.RecordAt]))
		for _, w := range waits {
			w.arrive()
		}
	}
}

// remove reports whether a claim was still waiting.
func (u undecided) remove(value string, w *wait) bool {
	if u[value] = slices.DeleteFunc(u[value], func(other *wait) bool { return other == w }); len(u[value]) == 0 {
		delete(u, value)
	}
	return w.left > 0
}

// vacant reports whether a claim that is proposed now will find no entry for its
// value, which spares every follower a read. Only this leader's commands can come
// before it, and once the build is validated only their feeds add entries.
func (l *leader) vacant(claim *wire.Intent) bool {
	value := claim.Key[:claim.RecordAt]
	if !l.unique() || !l.state.Validated || len(l.entriesOf(value)) > 0 {
		return false
	}
	return !slices.ContainsFunc(l.indexer.pending[:l.indexer.proposed], func(p *piece) bool {
		return slices.ContainsFunc(p.feed.Mutations, func(e *wire.Mutation) bool { return bytes.HasPrefix(e.Key, value) })
	})
}

// lookUp answers a query on a unique index. A hit needs no confirmation here.
// A miss does: every owner is a holder in the confirmed state, so if none of
// those has the value, there was an instant during the call when nobody did.
func (l *leader) lookUp(req *shard.Request, plan *schema.Plan) {
	l.findOwner(l.term, req, plan, l.holders(plan.Value), func() {
		l.term.Barrier(req, func() {
			if err := l.refusal(l.term.View()); err != nil {
				req.Fail(err)
				return
			}
			l.findOwner(l.term, req, plan, l.holders(plan.Value), func() { replyWithOwner(req, nil, 0) })
		})
	})
}

// findOwner answers with the holder whose record has the value, or else calls missed.
func (m *machine) findOwner(env shard.Env, req *shard.Request, plan *schema.Plan, holders []holder, missed func()) {
	if len(holders) == 0 {
		missed()
		return
	}
	h := holders[0]
	m.readRecords(env, req, m.sourceOf(h.recordKey()), &wire.Read{Keys: [][]byte{h.recordKey()}}, func(read *wire.ReadReply) {
		doc, version := read.Records[0], read.Versions[0]
		switch now, ok := m.entryOf(doc, version, h.recordKey()); {
		case !ok || !bytes.Equal(now.Key, h.key):
			m.findOwner(env, req, plan, holders[1:], missed)
		case plan.Accepts(doc):
			replyWithOwner(req, doc, version)
		default:
			replyWithOwner(req, nil, 0)
		}
	})
}

func replyWithOwner(req *shard.Request, doc []byte, version uint64) {
	reply := &api.QueryReply{LagMs: new(uint32)}
	if version != 0 {
		reply.Records, reply.Versions = [][]byte{doc}, []uint64{version}
	}
	req.Reply(&wire.Reply{Result: &wire.Reply_Query{Query: reply}})
}

// entryOf returns the entry that a record, as just read, should have.
func (m *machine) entryOf(doc []byte, version uint64, recordKey []byte) (schema.Entry, bool) {
	if version == 0 {
		return schema.Entry{}, false
	}
	e, ok, _ := m.schema.Entry(doc, recordKey)
	return e, ok
}

// readRecords reads records at their base shard for a query. If it cannot, the
// query fails: a row is never left out for being hard to check.
func (m *machine) readRecords(env shard.Env, req *shard.Request, source int, records *wire.Read, done func(*wire.ReadReply)) {
	if m.unique() {
		// A hit is not confirmed here, so the base shard must vouch for the index as well.
		records.Build = m.index.Build
	}
	read := &wire.Request{Op: &wire.Request_Read{Read: records}}
	env.Call(m.table.Ranges[source].Shard, read, req.Deadline-env.Now(), func(reply *wire.Reply) {
		if reply.Error != nil {
			req.Fail(passOn(reply.Error))
		} else if !req.Answered() {
			done(reply.GetRead())
		}
	})
}

// passOn turns another shard's error into one for this shard's caller.
func passOn(err *api.Error) *api.Error {
	if err.Code == api.Error_SHARD_GONE {
		return api.Errorf(api.Error_UNAVAILABLE, "%s", err.Message)
	}
	return err
}
