package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/randgen"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const (
	randomName, richName = "random", "rich"
	// So many schedules in a hundred have a random table.
	randomPercent = 40
	// With more ready indexes than this the oldest is dropped, which lets in the records that it kept out.
	maxRandomIndexes = 2
)

// randomTable is a table beside the shop, with clients of its own, whose schema and records are
// drawn. Indexes are built over whatever it holds by then, one after another.
type randomTable struct {
	*randgen.Table
	load    *workload
	indexes []*api.CreateIndex // oldest first; the last may still be building
	born    []*api.CreateIndex
	builds  int
	// like is a record that was written lately.
	like fields
}

// RandomStats counts what became of the random tables.
type RandomStats struct{ Tables, Ready, Unindexable, Duplicates, Refused, Rows int }

func (s RandomStats) plus(t RandomStats) RandomStats {
	return RandomStats{s.Tables + t.Tables, s.Ready + t.Ready, s.Unindexable + t.Unindexable, s.Duplicates + t.Duplicates, s.Refused + t.Refused, s.Rows + t.Rows}
}

func (l *workload) createRandomTables() {
	if l.chance(randomPercent) {
		l.stats.Random.Tables++
		l.createRandomTable(randgen.NewTable(l.rand, randomName))
	}
	if l.rich {
		l.createRandomTable(randgen.NewRichTable(l.rand, richName))
	}
}

func (l *workload) createRandomTable(drawn *randgen.Table) {
	born, indexes := drawn.Born()
	t, described := &randomTable{Table: drawn, load: l, born: born}, drawn.History()
	if described.Expiry != nil {
		l.expiry = described.Expiry
		if l.drifting || l.deposing {
			l.expiry.Early = time.Second // The catalog carries a heartbeat's time forward by its own monotonic clock.
		}
		l.expiry.Epoch = time.Duration(l.trueTime().UnixNano()) - l.now
	}
	l.random, l.history.Tables, l.history.Indexes = append(l.random, t), append(l.history.Tables, described), append(l.history.Indexes, indexes...)
	l.note("a random table: %v", t.CreateTable)
	l.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: t.CreateTable}}, nil)
}

func (t *randomTable) startClients() {
	l := t.load
	if t.Expires != "" && len(l.jumped) == 0 && l.chance(25) {
		oneOf(l.schedule, l.machines...).jumpClockBy(4 * time.Second) // That is too little for the node to distrust it.
	}
	for i := range between(l.schedule, 1, 3) {
		l.running++
		t.loop(l.newClient(fmt.Sprint("r", i)))
	}
	if l.building {
		l.running++
		l.after(l.upTo(2*time.Second), func() { t.build(l.newClient("builder"), t.Definition(l.rand)) })
	}
}

func (t *randomTable) loop(c *client) {
	l := t.load
	if l.stopped {
		l.running--
		return
	}
	next := func() { l.after(l.upTo(200*time.Millisecond), func() { t.loop(c) }) }
	switch n := l.rand.IntN(100); {
	case n < 8:
		c.get(&api.GetRequest{Table: t.Name, Key: t.AnyKey(l.rand).Encode()}, func(*api.GetReply) { next() })
	case n < 10:
		c.scan(t.Name, next)
	case n < 40:
		t.query(c, nil, next)
	case n < 46 && t.Rich:
		t.batch(c, next)
	default:
		t.write(c, t.anyWrite(t.AnyKey(l.rand)), func(reply *api.WriteReply) {
			if reply == nil || l.chance(50) {
				next()
				return
			}
			t.query(c, []string{reply.Token}, next)
		})
	}
}

func (t *randomTable) anyWrite(key fields) *api.WriteRequest {
	return t.AnyWrite(t.load.rand, key, t.load.stamps+1, t.load.trueTime())
}

// batch sends writes at one instant, often to one key. No shard can tell a real batch from that.
func (t *randomTable) batch(c *client, done func()) {
	left, key := between(c.schedule, 2, 4), t.AnyKey(c.rand)
	for range left {
		t.write(c, t.anyWrite(oneOf(c.schedule, key, t.AnyKey(c.rand))), func(*api.WriteReply) {
			if left--; left == 0 {
				done()
			}
		})
	}
}

// write expects the next of the workload's stamps in the request.
func (t *randomTable) write(c *client, req *api.WriteRequest, done func(*api.WriteReply)) {
	t.load.stamps++
	req.RequestId = t.load.requestID()
	t.load.maybeStamp(req)
	c.write(req, func(reply *api.WriteReply) {
		if len(reply.GetRecord()) > 0 {
			t.like = history.Decode(reply.Record)
		}
		done(reply)
	})
}

func (t *randomTable) query(c *client, tokens []string, done func()) {
	l := t.load
	indexes := slices.Concat(t.indexes, t.born)
	if len(indexes) == 0 {
		done()
		return
	}
	x := oneOf(l.schedule, indexes...)
	req := t.Query(l.rand, x, t.like)
	req.Tokens = tokens
	t.count(c, x.Definition, req)
	c.walk(req, between(l.schedule, 1, 4), done)
}

// build sees one build through, also after the clients have stopped, and then begins the next.
func (t *randomTable) build(c *client, def *api.IndexDefinition) {
	l := t.load
	if l.stopped {
		l.running--
		return
	}
	if t.builds++; l.counting && !def.Unique && l.chance(70) {
		def = def.CloneVT()
		def.Totals = &api.Totals{Sum: randomSums[l.rand.IntN(2):]}
	}
	x, described := t.Index(fmt.Sprint("x", t.builds), def)
	t.indexes, l.history.Indexes = append(t.indexes, x), append(l.history.Indexes, described)
	l.note("a random index: %+v", described)
	sent := l.now
	var poll func()
	poll = func() {
		switch built := topology.IndexNamed(l.view.TableNamed(t.Name), x.Name.Index); built.GetState() {
		case api.Index_READY:
			l.stats.Random.Ready++
			l.after(between(l.schedule, 0, 2*time.Second), func() { t.buildAnother(c) })
		case api.Index_FAILED:
			t.failed(c, x, history.NewFailedBuild(t.Name, built, sent, l.now))
		default:
			l.after(pollInterval, poll)
		}
	}
	c.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: x}}, poll)
}

func (t *randomTable) buildAnother(c *client) {
	if len(t.indexes) > maxRandomIndexes {
		t.drop(c, t.indexes[0])
	}
	t.build(c, t.Definition(t.load.rand))
}

// failed often does what the failure advises: it mends the records that are listed, and tries again.
func (t *randomTable) failed(c *client, x *api.CreateIndex, failure history.FailedBuild) {
	l := t.load
	l.history.FailedBuilds = append(l.history.FailedBuilds, failure)
	l.stats.Random.Unindexable += min(len(failure.Unindexable), 1)
	l.stats.Random.Duplicates += min(len(failure.Duplicates), 1)
	t.drop(c, x)
	var mend func(keys []fields)
	mend = func(keys []fields) {
		if len(keys) == 0 {
			t.build(c, x.Definition)
			return
		}
		t.write(c, t.Mend(l.rand, keys[0], l.stamps+1), func(*api.WriteReply) { mend(keys[1:]) })
	}
	if l.chance(60) {
		mend(failure.Culprits())
	} else {
		t.buildAnother(c)
	}
}

func (t *randomTable) drop(c *client, x *api.CreateIndex) {
	t.indexes = slices.DeleteFunc(t.indexes, func(other *api.CreateIndex) bool { return other == x })
	// It is recorded at once, for a schedule may fail before the answer comes.
	drop := history.Drop(history.Call{Client: c.name, Sent: c.now, Done: c.now}, t.Name, x.Name.Index, errNoReply)
	c.record(drop)
	c.alter(&api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: x.Name}}, func() { drop.Done, drop.Failure, drop.Message = c.now, "", "" })
}

// audit scans the table, and reads from each index the values that it found.
func (t *randomTable) audit(c *client) {
	l := t.load
	finish := func() { l.running-- }
	l.running++
	c.scan(t.Name, func() {
		scan := l.history.Ops[len(l.history.Ops)-1]
		for _, x := range slices.Concat(t.indexes, t.born) {
			for _, req := range t.Audit(l.rand, x, scan.Rows) {
				l.running++
				c.walk(req, 0, finish)
			}
		}
		finish()
	})
}

// RichStats counts what the clients of rich tables saw.
type RichStats struct{ Actions, Repeated, Failed, LocalRows, Expiries int }

func (s RichStats) plus(t RichStats) RichStats {
	return RichStats{s.Actions + t.Actions, s.Repeated + t.Repeated, s.Failed + t.Failed, s.LocalRows + t.LocalRows, s.Expiries + t.Expiries}
}

func (s *RichStats) count(op *history.Op) {
	switch {
	case op.Failure == history.ConditionFailed:
		s.Failed++
	case op.Failure == "" && len(op.Actions) > 0 && op.Retry:
		s.Repeated++
	case op.Failure == "" && len(op.Actions) > 0:
		s.Actions++
	case strings.HasPrefix(op.Index, "local"):
		s.LocalRows += len(op.Rows)
	}
}

// count keeps a random table's calls out of the shop's figures.
func (s *RandomStats) count(op *history.Op) {
	if op.Failure == history.Invalid {
		s.Refused++
	}
	if op.Kind == history.KindQuery {
		s.Rows += len(op.Rows)
	}
}
