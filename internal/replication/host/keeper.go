package host

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/liveness"
	"github.com/ledgerline/ledgerline/internal/network/router"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// nodeLog holds no entries, only a wire.NodeMeta.
const nodeLog = 0

// keeper is the node's own lane. It runs the agent and the liveness monitor,
// tells the workers what those learn, serves as a batching proxy, and keeps the log within its size.
type keeper struct {
	*endpoint
	agent   shard.Agent
	monitor *liveness.Monitor
	proxy   router.Proxy
	logs    *raftlog.Writer
	log     *raftlog.Log
	meta    *wire.NodeMeta
	// firstRun says that the store is known never to have had a log before.
	firstRun   bool
	work       uint64 // commands and confirmations, up to the last tick
	compacting bool
}

func newKeeper(h *Host) *keeper {
	k := &keeper{logs: h.cfg.Logs.NewWriter()}
	k.endpoint = newEndpoint(h, k)
	return k
}

func (k *keeper) FlushUrgent() { k.flush() }
func (k *keeper) Flush()       { k.flush() }

// openLog begins a new incarnation, in which every replica must recover, unless the marker vouches for the log.
// The log names this run before the marker does, so no copy from before this moment is ever vouched for again.
func (k *keeper) openLog() {
	cfg := &k.host.cfg
	logs := cfg.Logs.Logs()
	if len(logs) > 0 && logs[0].ID() == nodeLog {
		k.log = logs[0]
		k.logs.Adopt(k.log)
	} else {
		k.log = k.logs.Create(nodeLog)
	}
	found := &wire.NodeMeta{}
	wire.MustDecode(found, k.log.Meta())
	k.meta = &wire.NodeMeta{Run: cfg.Run, Incarnation: cfg.Run}
	if cfg.Marker.Vouches(found.Run, cfg.Logs.Durable()) && len(cfg.Logs.Damage()) == 0 {
		k.meta.Incarnation = found.Incarnation
	} else if len(logs) == 0 {
		k.firstRun = cfg.Marker.Vouches(cfg.View.Node(cfg.Node).GetStore(), 0)
	} else {
		cfg.Log.Info("nothing shows that this disk is current, so its replicas ask the others before they take part")
	}

	k.storeMeta(func() {})
	if _, err := cfg.Logs.Sync(); err != nil {
		cfg.Fatal(err)
	}
	cfg.Marker.Begin(cfg.Run, cfg.Logs.Durable())
	cfg.Logs.OnSync(cfg.Marker.Advance)
}

func (k *keeper) storeMeta(done func()) {
	k.log.SetMeta(wire.Encode(k.meta))
	k.sync(done)
}

func (k *keeper) start() {
	cfg := &k.host.cfg
	k.monitor = liveness.New(events{k}, cfg.Run, cfg.Silence, k.Now())
	k.SetView(cfg.View)
	k.ViewSaved(cfg.View)
	k.agent = cfg.Agent(k)
	k.serve = func(_ uint32, req *shard.Request) { k.agent.Serve(req) }
	k.other = func(from uint32, e *wire.Envelope) {
		if beat := e.GetBeat(); beat != nil {
			k.monitor.Heard(from, beat, k.Now())
		}
	}
	k.lane.Every(shard.TickInterval, func() {
		k.tickMonitor()
		k.router.Tick()
		k.proxy.PassOn(k)
		k.agent.Tick()
		k.compact()
	})
}

// tickMonitor tells the monitor how much work the node has, and whether it keeps up with it.
func (k *keeper) tickMonitor() {
	const busyWork, keepingUp = 25, 2 * time.Millisecond
	stats := k.host.Stats()
	work := stats.Commands + stats.Rounds
	brisk := work-k.work >= busyWork && stats.LaneDelay < keepingUp
	k.work = work
	if stats.LaneDelay >= k.host.workers[0].admission.shedAfter {
		k.monitor.NoteBacklog(k.Now())
	}
	k.monitor.SetBrisk(brisk)
	k.monitor.SetDisk(k.host.cfg.Disk().GetState())
	k.monitor.Tick(k.Now())
	if brisk {
		k.After(liveness.BriskInterval, func() { k.monitor.Tick(k.Now()) })
	}
}

func (k *keeper) sync(done func()) { k.logs.Submit(func() { k.lane.Post(done) }) }

// The keeper is the agent's shard.AgentEnv.

func (k *keeper) Now() time.Duration              { return k.lane.Now() }
func (k *keeper) Wall() time.Time                 { return k.lane.Wall() }
func (k *keeper) Rand() *rand.Rand                { return k.lane.Rand() }
func (k *keeper) Log() *slog.Logger               { return k.host.cfg.Log }
func (k *keeper) After(d time.Duration, f func()) { k.lane.After(d, f) }
func (k *keeper) Offload(work, done func())       { k.lane.Offload(work, done) }
func (k *keeper) Reports() ([]*wire.Report, int)  { return k.host.Reports() }

func (k *keeper) Call(to uint32, req *wire.Request, timeout time.Duration, done func(*wire.Reply)) {
	k.router.Call(0, to, req, timeout, done)
}

func (k *keeper) Tell(to shard.Address, req *wire.Request) {
	k.Send(to.Node, &wire.Envelope{ToShard: to.Shard, Body: &wire.Envelope_Request{Request: req}})
}

func (k *keeper) SetView(view *topology.View) {
	self := k.host.cfg.Node
	var partners []uint32
	for _, s := range view.Shards() {
		if slices.ContainsFunc(s.Members, func(m *api.Member) bool { return m.Node == self }) {
			for _, m := range s.Members {
				if m.Node != self {
					partners = append(partners, m.Node)
				}
			}
		}
	}
	// The catalog's replicas keep dialling whoever could bootstrap, even if it holds
	// nothing. That is how it finds the cluster after losing its disk.
	if slices.ContainsFunc(view.Shard(api.CatalogShard).GetMembers(), func(m *api.Member) bool { return m.Node == self }) {
		for _, n := range view.Nodes() {
			if n.Founders > 0 && n.Id != self {
				partners = append(partners, n.Id)
			}
		}
	}
	slices.Sort(partners)
	k.monitor.Watch(slices.Compact(partners), k.Now())

	k.view = view
	for _, w := range k.host.workers {
		w.lane.Post(func() { w.setView(view) })
	}
	k.host.view.Store(view)
}

func (k *keeper) ViewSaved(view *topology.View) {
	for _, w := range k.host.workers {
		w.lane.Post(func() { w.viewSaved(view) })
	}
}

// events carries out what the liveness monitor decides.
type events struct{ *keeper }

func (e events) Send(node uint32, beat *wire.Beat) {
	e.keeper.Send(node, &wire.Envelope{Body: &wire.Envelope_Beat{Beat: beat}})
}

func (e events) Changed(node uint32, peer liveness.Peer) {
	if e.setPeer(node, peer) {
		e.Log().Info("a peer is down", "node", node)
	}
	for _, w := range e.host.workers {
		w.lane.Post(func() { w.peerChanged(node, peer) })
	}
}

func (e events) Sync(done func()) { e.storeMeta(done) }
