package base

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The child of a merge takes no write until it has the last rows of every parent, and one that has lost its majority keeps it waiting.
// The other parents' records can be read meanwhile. Those parents are sealed, and nobody but this child can write them again.
// So once a barrier has shown that it has yet to begin, its copies are the records as they are now.

// readEarly answers a read by key if the child has the last rows of the record's parent, and reports whether it has taken the request.
func (c *child) readEarly(req *shard.Request) bool {
	if len(c.finalKeys(req)) == 0 {
		return false
	}
	c.term.Barrier(req, func() {
		keys := c.finalKeys(req)
		switch {
		case len(keys) == 0:
			c.Serve(req)
		case req.GetGet() == nil:
			read := &wire.Read{Keys: keys, RecordBytes: req.GetRead().RecordBytes}
			req.Reply(&wire.Reply{Result: &wire.Reply_Read{Read: readKeys(read, c.finalCopy(keys[0]).ReadAt.Lsn, c.readUncached, nil)}})
		default:
			req.Reply(replyToGet(c.finalCopy(keys[0]).Final.Table, c.readUncached(keys[0])))
		}
	})
	return true
}

// finalKeys returns the first keys of a get or a read, as far as they can be answered.
func (c *child) finalKeys(req *shard.Request) [][]byte {
	keys := req.GetRead().GetKeys()
	if table := c.finalTable(); table != nil && req.GetGet() != nil {
		if key, err := schema.ExactKey(table, req.GetGet().Key); err == nil {
			keys = [][]byte{key}
		}
	}
	build := req.GetRead().GetBuild()
	waits := func(key []byte) bool {
		table := c.finalCopy(key).GetFinal().GetTable()
		x := topology.Build(table, build)
		lacks := func(w *wire.Written) bool {
			return !slices.ContainsFunc(c.finalCopy(key).GetFinal().GetAncestors(), func(a *wire.Ancestor) bool {
				return a.Shard == w.Shard && a.Has(w.Era, w.Lsn)
			})
		}
		if req.GetRead().GetTokenLsn() != 0 || slices.ContainsFunc(req.GetRead().GetTokenAncestors(), lacks) {
			return true // Only a child that serves can judge the query's tokens.
		}
		return table == nil || table.Restoring || build != 0 && (!kept(x) || x.State == api.Index_RETIRING)
	}
	if at := slices.IndexFunc(keys, waits); at >= 0 {
		return keys[:at]
	}
	return keys
}

// finalTable returns the definition of some parent that has sent its last rows, or nil.
func (c *child) finalTable() *api.Table {
	if at := slices.IndexFunc(c.state.Copies, func(from *wire.Copy) bool { return from.Final != nil }); at >= 0 {
		return c.state.Copies[at].Final.Table
	}
	return nil
}

// finalCopy returns the copy of a record's parent if that is final, or else nil. A child whose
// step has ended has been rolled back, and cannot tell what has become of the record since.
func (c *child) finalCopy(key []byte) *wire.Copy {
	table := c.finalTable()
	step := topology.ChildIn(c.term.View().Table(table.GetId()), c.id)
	if step.GetCutover() == 0 || schema.RecordShard(table, key) != c.id {
		return nil
	}
	at := c.copyOf(step.Parents[topology.Locate(step.Parents, schema.RecordHash(table, key))].Shard)
	if at < 0 || c.state.Copies[at].Final == nil || c.mustReconcile(c.state.Copies[at].Final) {
		return nil
	}
	return c.state.Copies[at]
}

// mustReconcile reports whether the parent or this child may have lost changes that an index still has.
// Its records then wait until the child can begin an era (reconcile.go).
func (c *child) mustReconcile(parent *wire.Final) bool {
	return parent.EraDue || len(c.timelines.Eras) > 0 || c.term.MayHaveForgotten(nil)
}
