package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/replication/host"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/catalog/agent"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// maxTurns without time passing mean that a node spins.
	maxTurns = 10_000
	// admitTimeout is how long a real node waits for one try to join.
	admitTimeout = 10 * time.Second
)

// machine is a computer with a name. It outlives its processes and its disks.
type machine struct {
	*world
	number  int
	disk    *disk
	backup  *disk    // an old copy, or nil
	process *process // nil while it is down, or joining
	// strained has its engine say that it is close to having writes refused.
	strained bool
	links    [fleetSize]link // Most schedules have fewer machines.
	// marker is lost with the power.
	marker *marker.Marker
	// twin, unless nil, is a hung machine of the same name: see cloneAndWake.
	twin *twin

	joining bool
	// blank is set while the sole founder looks for its cluster.
	blank *blankStart
	// dark says that the machine is off, so that nothing refuses connections.
	dark bool
	// held counts the faults that keep it down.
	held                int
	slowDisk, slowReads int
	// behind is the share of writes that its engine wants refused.
	behind float64
	// cpuShare is the part of its cores that its process seems to use.
	cpuShare float64
	// shortOfSpace counts the faults that fill its disk. Two exhaust it.
	shortOfSpace int
	wallError    time.Duration
	// stranded, unless 0, is a shard of whose log the machine hears nothing, or everyShard.
	stranded api.ShardID
	// parted, unless 0, is a shard whose other replicas neither hear the one here nor are heard by it.
	parted api.ShardID
	// astray says that its disk is of a history that the others have been rolled back from, and may have left.
	astray bool
	// replaying says that its logs are, though its view may not show that. It is to apply them only to find that out.
	replaying bool
}

// disk is all that a node keeps in its directory.
type disk struct {
	store  uint64
	node   api.NodeID // 0 until the store has joined
	view   *api.Delta
	files  *vfs.MemFS
	engine *memkv.Engine
	hasLog bool
	origin fingerprint.Origin
	// used holds the replicas that have applied an entry here.
	used map[api.ReplicaID]bool
}

// process is one run of a node.
type process struct {
	*world
	machine *machine
	node    api.NodeID
	run     uint64
	format  uint32 // the newest that it knows
	host    *host.Host
	logs    *raftlog.Store
	// shelved holds the replicas that it has found shelved, which replay their logs at each start and take no part.
	shelved map[api.ReplicaID]bool
	// replicas holds the machine that was last opened for each shard.
	replicas map[api.ShardID]*watched
	outboxes map[api.NodeID]*outbox

	// unprefetched counts, by source file, the reads that its lanes have made themselves while reads were slow.
	unprefetched map[string]int
	inTurn       bool

	startedAt time.Duration
	// drift is how fast its monotonic clock gains, in percent.
	drift time.Duration
	// Until thawAt nothing runs, and what is due gathers in frozen.
	thawAt time.Duration
	frozen []func()
	// These keep the schedule from filling with repeats.
	turnDue, syncDue, retryDue bool
	alarmAt                    time.Duration

	// stopIsOver says that its planned stop has ended, perhaps while it was suspended as a twin.
	stopIsOver bool
}

func (m *machine) newDisk() *disk {
	engine := memkv.New()
	engine.TableKeys = 8
	return &disk{store: m.rand.Uint64() | 1, files: vfs.NewCrashableMem(), engine: engine, used: map[api.ReplicaID]bool{}}
}

func (m *machine) replaceDisk() {
	m.disk = m.newDisk()
	m.marker.Begin(m.disk.store, 0)

}

// image returns the disk as a loss of power at this instant would leave it.
func (m *machine) image() *disk {
	d := *m.disk
	d.files, d.engine = d.files.CrashClone(vfs.CrashCloneCfg{}), d.engine.Crash(m.rand)
	d.used = maps.Clone(d.used)
	return &d
}

func (m *machine) String() string { return fmt.Sprint("m", m.number) }

func (m *machine) identity() *api.Node {
	return &api.Node{
		Id: m.disk.node, Name: m.String(), Store: m.disk.store, Address: m.String(), Founder: m.soleFounder(), IndexNode: m.isIndexNode(),
		OldestFormat: version.Known.Oldest, NewestFormat: m.newestFormat(),
	}
}

// boot starts the node, and first has it join if its disk is new.
func (m *machine) boot() {
	if m.process != nil || m.joining || m.held > 0 {
		return
	}
	run := m.rand.Uint64() | 1
	if m.disk.node != 0 {
		m.start(run)
		return
	}
	if m.soleFounder() {
		m.findCluster(run, run&2 == 0)
		return
	}
	m.join(run)
}

// join asks the catalog. If the answer is lost, any node whose copy lists the store gives it again, as a real one does.
func (m *machine) join(run uint64) {
	m.joining, m.dark = true, false
	answered := false
	admit := func(node api.NodeID, view *api.Delta) {
		if !answered {
			answered, m.joining, m.disk.node, m.disk.view = true, false, node, view
			if m.held == 0 {
				m.start(run)
			} else { // Its replicas are assigned to a run that may, for all that the next knows, have started from a copy of the disk.
				m.rebooted = append(m.rebooted, node)
			}
		}
	}
	join := &wire.CatalogRequest{Op: &wire.CatalogRequest_Join{Join: &wire.Join{Node: m.identity(), Run: run}}}
	m.operator.askCatalog(join, func(reply *wire.CatalogReply, refusal *api.Error) {
		if refusal == nil {
			admit(reply.Node, reply.Delta)
		} else if !answered {
			m.fail("%s cannot join: %v", m, refusal)
		}
	})
	var askCopies func()
	askCopies = func() {
		for _, p := range m.processes() {
			view := p.host.View()
			if at := slices.IndexFunc(view.Nodes(), func(n *api.Node) bool { return n.Store == m.disk.store }); at >= 0 {
				admit(view.Nodes()[at].Id, view.Whole())
			}
		}
		if !answered {
			m.after(admitTimeout, askCopies)
		}
	}
	m.after(admitTimeout, askCopies)
}

func (m *machine) start(run uint64) {
	d := m.disk
	m.upgradeIfRefused()
	m.note("%s starts as node %d", m, d.node)
	p := &process{world: m.world, machine: m, node: d.node, run: run, startedAt: m.now, logs: m.openLogs(d), replicas: map[api.ShardID]*watched{}, outboxes: map[api.NodeID]*outbox{}}
	p.format, p.drift, p.unprefetched = m.newestFormat(), m.drawDrift(), map[string]int{}
	m.process, m.dark, m.homes[d.node] = p, false, m
	d.hasLog = true
	p.checkDeleted(d)
	p.noteShelved(d)
	states := appliedBySpace(d)
	defer p.upgradeIfStopped()
	p.host = host.New(host.Config{
		Node: d.node, Run: run, View: (&topology.View{}).Apply(d.view), Lanes: between(m.schedule, 1, 2),
		Address: m.String(), Marker: m.marker, Superseded: func(string) { p.later(0, m.standBy) },
		Logs: p.logs, Engine: timedEngine{d.engine, p}, Open: p.open, Network: p, Log: m.logger(),
		Restart: p.restartUnproven, RolledBack: func(api.NodeID) { p.restartUnproven() },
		CheckMarker: p.checkMarker, Strained: func() bool { return m.strained },
		Behind:      func() float64 { return m.behind },
		FlushIsNear: func() bool { return m.flushIsNear },
		CPUShare:    func() float64 { return m.cpuShare },
		Origin:      d.origin, StoreOrigin: func(origin fingerprint.Origin) error {
			d.origin = origin
			return nil
		},
		Agent: func(env shard.AgentEnv) shard.Agent {
			return agent.New(env, agent.Config{Node: m.identity(), Run: run, TooOld: p.stop, Expelled: p.expel, Outnumbered: p.outnumbered,
				ViewIsCopied: func() bool { return p.host.Origin() == fingerprint.Copied },
				Disk:         m.space, Save: func(view *api.Delta) {
					p.checkDeleted(d)
					d.view = view
				}})
		},
		Disk:               m.space,
		Cold:               func() bool { return run%4 == 0 || m.slowReads > 0 },
		Fatal:              func(err error) { panic(err) },
		Clock:              p,
		Postpone:           p.postpone,
		Applying:           p.applying,
		Uptime:             func() time.Duration { return m.now },
		LongAbsence:        m.longAbsence,
		AbsentAfter:        m.absentAfter,
		IdleInterval:       m.idleInterval,
		CommitInterval:     m.commitInterval,
		SnapshotChunkBytes: m.snapshotChunkBytes,
		SnapshotChunkGap:   4 * time.Millisecond,
		Checks:             m.checks,
		Seed:               m.rand.Uint64() | 1,
		Offload:            func(work func()) { p.later(m.offloadLatency(), work) },
	})
	p.checkAligned(states)
	p.wake()
}

func (w *world) openLogs(d *disk) *raftlog.Store {
	return must(raftlog.Open(raftlog.Config{FS: d.files, Dir: "log", SegmentBytes: 8 << 10, RetainBytes: w.retainBytes, MustExist: d.hasLog}))
}

// crash loses whatever was not synced. If only the process dies, its peers hear of it.
func (m *machine) crash(power bool) {
	p := m.process
	if p == nil {
		return
	}
	m.note("%s crashes (power lost: %v)", m, power)
	if m.chance(30) {
		_, _ = p.logs.Sync() // The sync ended, but nobody learned of it. It fails if the log has met damage.
	}
	m.count(p.host.Stats())
	m.process, m.dark, m.disk = nil, power, m.image()
	m.excuseLateExpiry(m.marker.Ceiling())
	if power {
		m.marker.Forget()
		m.marker.SetCeiling(time.Time{})
		m.rebooted = append(m.rebooted, m.disk.node)
	}
	for _, other := range m.machines {
		if q, l := other.process, &m.links[other.number]; q != nil && !power && !l.down() {
			q.later(max(l.busyUntil-m.now, m.latency()), func() { q.host.Disconnected(p.node) })
		}
	}
}

func (m *machine) diskLatency() time.Duration {
	if m.slowDisk > 0 {
		return m.upTo(time.Second)
	}
	return m.upTo(m.diskDelay)
}

func (p *process) alive() bool { return p.machine.process == p }

// do runs f as soon as the process is awake, unless it dies first.
func (p *process) do(f func()) {
	defer p.restartIfDamaged()
	switch {
	case p.hung():
		p.frozen = append(p.frozen, f)
	case !p.alive():
	case p.now < p.thawAt || len(p.frozen) > 0:
		p.frozen = append(p.frozen, f)
	default:
		f()
		p.wake()
	}
}

func (p *process) later(d time.Duration, f func()) { p.after(d, func() { p.do(f) }) }

func (p *process) freeze(d time.Duration) {
	p.thawAt = max(p.thawAt, p.now+d)
	p.after(d, func() {
		if p.now >= p.thawAt {
			p.thaw()
		}
	})
}

func (p *process) thaw() {
	due := p.frozen
	p.frozen = nil
	for _, f := range due {
		p.do(f)
	}
	p.wake()
}

// wake gives the lanes their turns after a moment, in which more may arrive.
func (p *process) wake() {
	if !p.turnDue {
		p.turnDue = true
		p.after(p.upTo(200*time.Microsecond), p.turn)
	}
}

// postpone has lookups run at any point of a turn where they may, as if they had only just come.
func (p *process) postpone() bool {
	if !p.chance(p.postponing) {
		return false
	}
	if !p.retryDue {
		p.retryDue = true
		p.after(p.upTo(4*time.Millisecond), func() {
			p.retryDue = false
			p.wake()
		})
	}
	return true
}

func (p *process) turn() {
	defer p.restartIfDamaged()
	if p.turnDue = false; !p.alive() || p.now < p.thawAt {
		return
	}
	defer p.upgradeIfStopped()
	var next time.Duration
	p.inTurn = true
	for turns, worked := 0, true; worked; turns++ {
		if worked, next = p.host.Step(); turns == maxTurns {
			panic(fmt.Sprint(p.machine, " spins"))
		}
	}
	p.inTurn = false
	if at := p.whenNowIs(next); at != p.alarmAt {
		p.alarmAt = at
		p.after(at-p.now, p.wake)
	}
	if view := p.host.View(); !p.strays() && view.History().Compare(p.view.History()) == topology.Ahead {
		p.watchFormat(view)
		before := p.view
		p.noteRemakes()
		p.view = view
		p.noteRemakes()
		p.noteReady()
		p.watchSteps(before)
	}
	if !p.syncDue {
		p.syncDue = true
		p.after(p.machine.diskLatency(), p.sync)
	}
}

func (p *process) sync() {
	defer p.restartIfDamaged()
	if p.syncDue = false; p.alive() && must(p.logs.Sync()) {
		p.wake()
	}
}
