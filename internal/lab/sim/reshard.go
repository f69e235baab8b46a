package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// Some schedules reshard their tables, to any count, while all else goes on as in any other. A split is over in
// milliseconds, which faults at random times seldom hit. So they are also aimed at each of its stages (stages.go).

const (
	maxTableShards = 6
	forever        = time.Duration(math.MaxInt64)
	// So many acknowledged writes are kept, to be sent again and asked after once their shards have been replaced.
	maxSouvenirs = 24
	// No other client lists this merchant's orders.
	wanderersMerchant = merchants + 20
)

// ReshardStats counts the steps that were cut over, and what met them.
type ReshardStats struct{ Splits, Merges, Ambushes, Relocated, OldRetries, OldTokens, OldCursors, Disasters, Orphans int }

func (s ReshardStats) plus(t ReshardStats) ReshardStats {
	return ReshardStats{
		s.Splits + t.Splits, s.Merges + t.Merges, s.Ambushes + t.Ambushes, s.Relocated + t.Relocated,
		s.OldRetries + t.OldRetries, s.OldTokens + t.OldTokens, s.OldCursors + t.OldCursors, s.Disasters + t.Disasters, s.Orphans + t.Orphans,
	}
}

// resharding is nil in a schedule whose tables keep their shards.
type resharding struct {
	// With small pulls a copy takes many rounds, and with a short dirty log it may have to begin again.
	pullRows, dirtyCommits int
	// So many stages in a hundred are struck by a fault.
	ambushes int
	// onStage, unless nil, is called when a step reaches a stage, and must not act at once.
	onStage   func(stage, *api.ReshardStep, api.ShardID, *machine)
	souvenirs []souvenir
	// located holds the open calls that follow their records to other shards.
	located []*call
	// While holdingCutovers is set, no child tells the catalog that it has caught up.
	holdingCutovers bool
	// No pull is sent before then.
	pullsHeldUntil time.Duration
	// watch is nil until the cluster is first to settle.
	watch *copyWatch
}

// tinyPulls is so few rows that a thousand take a minute of round trips.
const tinyPulls = 2

// souvenir is a write that was acknowledged by a shard.
type souvenir struct {
	request *api.WriteRequest
	reply   *api.WriteReply
	shard   api.ShardID
}

// drawResharding goes by the seed, so that the other schedules draw nothing for it.
func (w *world) drawResharding(seed uint64) {
	w.reshardsIntoLoss = seed%50 == 12
	if seed%11 < 3 || w.reshardsIntoLoss || w.reshardsOften || seed%50 == 37 {
		w.resharding = &resharding{pullRows: oneOf(w.schedule, tinyPulls, 8, 0), dirtyCommits: oneOf(w.schedule, 0, 0, 8), ambushes: oneOf(w.schedule, 0, 10, 30)}
	}
}

// planReshards asks for some within a time.
func (l *workload) planReshards(within time.Duration) {
	if l.resharding == nil {
		return
	}
	l.resharding.onStage = l.meetStage
	for range between(l.schedule, 1, 3) {
		l.after(between(l.schedule, 0, within/2), func() { l.reshard(l.anyTable()) })
	}
	l.running += 2
	l.reminisce(l.newClient("old"))
	l.dawdle(l.newClient("slow"))
	if l.chance(30) {
		l.wander()
	}
}

// reshardOften has no faults but those that are aimed at the stages.
func (l *workload) reshardOften() {
	const length = 15 * time.Second
	l.resharding.ambushes = oneOf(l.schedule, 10, 30, 60)
	l.start(length)
	l.keepResharding(forever)
	l.sleep(length)
	l.sleep(max(0, l.faultsUntil-l.now))
	l.recovers(l)
}

// reshardTablesCalmly demands that every call is answered while shards split and merge.
func (l *workload) reshardTablesCalmly() {
	l.start(5 * time.Second)
	l.keepResharding(forever)
	l.mustServe(l.now+15*time.Second, "tables were resharded")
}

// keepResharding goes on asking until some time, or until the faults end. A cluster cannot settle meanwhile.
func (l *workload) keepResharding(until time.Duration) {
	if l.resharding == nil || l.stopped || l.healed || l.now > until {
		return
	}
	// A reshard is mostly left to end, but may also be turned round half way.
	if name := l.anyTable(); l.view.TableNamed(name).GetWantedShards() == 0 || l.chance(15) {
		l.reshard(name)
	}
	l.after(between(l.schedule, 0, 2*time.Second), func() { l.keepResharding(until) })
}

func (l *workload) anyTable() string {
	if l.chance(30) {
		return oneOf(l.schedule, l.view.Tables()...).Name
	}
	return oneOf(l.schedule, users, orders, orders)
}

func (w *world) reshard(name string) {
	if w.resharding != nil && !w.healed {
		w.askToReshard(name)
	}
}

// askToReshard doubles a table, halves it, or asks for any count. The catalog may refuse.
func (w *world) askToReshard(name string) {
	has := len(w.view.TableNamed(name).GetRanges())
	count := oneOf(w.schedule, 2*has, (has+1)/2, 1, between(w.schedule, 1, 4), between(w.schedule, 1, maxTableShards))
	if count == has || count == 0 || count > maxTableShards {
		count = has%3 + 1
	}
	w.note("table %s is to go from %d shards to %d", name, has, count)
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: &api.Reshard{Table: name, Shards: uint32(count)}}}, nil)
}

// reshardProblem says what keeps a table from having the shards that were last asked for, and no others.
func (w *world) reshardProblem(t *api.Table) string {
	if t.WantedShards != 0 || len(t.Steps) > 0 || len(t.Ranges) < int(t.MinShards) {
		return fmt.Sprintf("table %s is being resharded from %d shards to %d: %v", t.Name, len(t.Ranges), t.MinShards, t.Steps)
	}
	for _, s := range w.view.Shards() {
		if s.Kind == api.Shard_BASE && s.Table == t.Id && !topology.Has(t.Ranges, s.Id) {
			return fmt.Sprintf("table %s has left shard %d behind", t.Name, s.Id)
		}
	}
	return ""
}

// meetStage brings calls, changes to the catalog and faults to a step that has just reached a stage at some shard.
func (l *workload) meetStage(reached stage, step *api.ReshardStep, shard api.ShardID, at *machine) {
	if l.stopped || l.healed || reached == filled && l.chance(95) {
		return
	}
	table := l.view.Table(l.view.Shard(step.Children[0].Shard).GetTable())
	if table == nil {
		return
	}
	if reached >= cutOver && l.chance(50) {
		l.crowd(table.Name)
	}
	if reached != filled && l.chance(10) {
		l.after(l.upTo(500*time.Millisecond), func() { l.changeIndexes(table.Name) })
	}
	if x := oneOf(l.schedule, l.indexes...); reached != filled && x.Table == table.Name && !l.calm && l.chance(5) {
		l.after(l.upTo(500*time.Millisecond), func() { l.reshardIndex(x, uint32(between(l.schedule, 1, 3))) })
	}
	if l.chance(l.resharding.ambushes) {
		l.inject(oneOf(l.schedule, 0, l.upTo(20*time.Millisecond), l.upTo(time.Second)), func() { l.ambush(table, step, shard, at) })
	}
}

// crowd has some clients use a table at once.
func (l *workload) crowd(table string) {
	for range 6 {
		c, done := l.newClient("crowd"), func() { l.running-- }
		l.running++
		l.after(l.upTo(200*time.Millisecond), func() {
			switch n := l.rand.IntN(100); {
			case table != users && table != orders:
				done()
			case n < 20:
				l.readThenWrite(c, done)
			case table == orders:
				l.writeOrder(c, done)
			case n < 70:
				c.write(l.userWrite(), func(*api.WriteReply) { done() })
			default:
				c.walk(l.search(l.byEmail, fields{"email": l.anyValue(l.byEmail)}), 1, done)
			}
		})
	}
	if table == orders && l.chance(20) {
		l.jostle()
	}
}

// changeIndexes builds one more of a table's indexes, or drops such a one.
func (l *workload) changeIndexes(table string) {
	model := map[string]*shopIndex{users: l.byEmail, orders: l.open}[table]
	if model == nil || l.stopped || l.calm {
		return
	}
	for _, x := range l.indexes {
		if x.definition == model.definition && x != model {
			l.dropIndex(x)
			return
		}
	}
	x := model.twin()
	x.Name, x.Online = fmt.Sprint(model.Name, "_", len(l.history.Indexes)), true
	l.createIndex(x)
}

func (l *workload) ambush(table *api.Table, step *api.ReshardStep, shard api.ShardID, at *machine) {
	l.stats.Reshards.Ambushes++
	var indexRanges []*api.Range
	for _, x := range table.Indexes {
		indexRanges = append(indexRanges, x.Ranges...)
	}
	if l.chance(50) {
		shard = oneOf(l.schedule, slices.Concat(step.Parents, step.Children, indexRanges)...).Shard
		if t := l.truths[shard]; t != nil && t.term != 0 {
			at = t.leader().machine
		}
	}
	d := oneOf(l.schedule, l.upTo(longest), between(l.schedule, time.Second, 4*time.Second))
	l.faultsUntil = max(l.faultsUntil, l.now+d)
	switch l.rand.IntN(14) {
	case 0, 1:
		at.keepDown(l.upTo(time.Second), l.chance(50))
	case 2:
		l.crashMany()
	case 3:
		at.freeze(d)
	case 4:
		l.cutOffMajority(shard)
	case 5:
		if at.process != nil {
			l.estrange(at.process, slices.DeleteFunc(l.holders(shard), func(m *machine) bool { return m == at }), d)
		}
	case 6, 7:
		at.deafen(d)
	case 8:
		l.silence(shard, d)
	case 9:
		if len(indexRanges) > 0 {
			l.silence(oneOf(l.schedule, indexRanges...).Shard, d)
		}
	case 10:
		l.note("for %v: index shards hear nothing from their sources", d)
		l.fetchesHeldUntil, l.losingPushes = l.now+d, true
		l.during(d, func() { l.losingPushes = false })
	case 11:
		l.fillDisks()
	case 12:
		l.note("for %v: marks are acknowledged late", d)
		l.holdingGrants = true
		l.during(d, func() { l.holdingGrants = false })
	default:
		l.note("for %v: children do not pull", d)
		l.resharding.pullsHeldUntil = l.now + d
	}
}

func (w *world) silence(shard api.ShardID, d time.Duration) {
	if w.silenced == 0 && shard != api.CatalogShard {
		w.note("for %v: shard %d is down", d, shard)
		w.silenced = shard
		w.during(d, func() { w.silenced = 0 })
	}
}

// keep is called with every acknowledged write.
func (r *resharding) keep(s *schedule, kept souvenir) {
	if len(r.souvenirs) < maxSouvenirs {
		r.souvenirs = append(r.souvenirs, kept)
	} else if s.chance(30) {
		r.souvenirs[s.rand.IntN(maxSouvenirs)] = kept
	}
}

// reminisce retries the writes that former shards have acknowledged, and queries with their tokens.
func (l *workload) reminisce(c *client) {
	if l.stopped {
		l.running--
		return
	}
	next := func() { l.after(l.upTo(time.Second), func() { l.reminisce(c) }) }
	old := slices.DeleteFunc(slices.Clone(l.resharding.souvenirs), func(s souvenir) bool {
		return topology.Has(l.view.TableNamed(s.request.Table).Ranges, s.shard)
	})
	if len(old) == 0 {
		next()
		return
	}
	s, x := oneOf(l.schedule, old...), oneOf(l.schedule, l.indexes...)
	if match := history.Decode(s.reply.Record).Pick(x.Partition...); x.Table == s.request.Table && len(match) > 0 {
		l.stats.Reshards.OldTokens++
		req := l.search(x, match)
		if req.Tokens = append(req.Tokens, s.reply.Token); x.Table == orders && l.chance(50) {
			req.Limit, req.Filter = 2, cheapOrders
		}
		c.walk(req, 1, next)
		return
	}
	l.stats.Reshards.OldRetries++
	retry := s.request.CloneVT()
	retry.Retry = true
	c.write(retry, func(*api.WriteReply) { next() })
}

// dawdle reads tables and indexes so slowly that the shards change between two pages.
func (l *workload) dawdle(c *client) {
	if l.stopped {
		l.running--
		return
	}
	x := oneOf(l.schedule, l.indexes...)
	before := l.view.TableNamed(x.Table).Ranges
	next := func() {
		if !slices.EqualFunc(before, l.view.TableNamed(x.Table).Ranges, (*api.Range).EqualVT) {
			l.stats.Reshards.OldCursors++
		}
		l.after(l.upTo(time.Second), func() { l.dawdle(c) })
	}
	c.pause, c.timeout = 500*time.Millisecond, 4*time.Second
	if x.Unique || l.chance(50) {
		c.scan(x.Table, next)
		return
	}
	req := l.search(x, fields{x.Partition[0]: l.anyValue(x)})
	req.Limit = 1
	c.walk(req, 6, next)
}

// wander moves a merchant's one cheap order from end to end of its list, while pages look for it with the token of its first write.
// They take two rounds, since the dear orders are in the way.
func (l *workload) wander() {
	const first, dear = 500, 3
	match, c := l.open.value(wanderersMerchant), l.newClient("wanderer")
	put := func(n, created, amount int64, done func(*api.WriteReply)) {
		order := fields{"merchant": match["merchant"], "created": created, "status": "open", "amount": amount}
		req := l.newWrite(api.WriteRequest_PUT, orders, fields{"id": first + n}, order)
		req.IfAbsent = false
		l.running++
		c.write(req, func(reply *api.WriteReply) {
			done(reply)
			l.running--
		})
	}
	for n := range int64(dear) {
		put(1+n, 1+n, 99, func(*api.WriteReply) {})
	}
	var move func(token string, moves int64)
	move = func(token string, moves int64) {
		if l.stopped || token == "" {
			return
		}
		l.running++
		l.after(l.upTo(4*(l.networkDelay+l.diskDelay)), func() {
			req := &api.QueryRequest{Table: orders, Index: l.open.Name, Match: match.Encode(), Limit: 2, Filter: cheapOrders, Tokens: []string{token}}
			l.newClient("seeker").walk(req, 1, func() { l.running-- })
		})
		put(0, moves%2*instants, 1, func(*api.WriteReply) { l.after(l.upTo(400*time.Millisecond), func() { move(token, moves+1) }) })
	}
	put(0, 0, 1, func(reply *api.WriteReply) { move(reply.GetToken(), 1) })
}
