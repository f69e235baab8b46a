// Package metrics shows a node to Prometheus.
//
// Only requests are counted here as they happen. All else is read at each
// scrape from what the node keeps anyway. Labels name tables and indexes, never
// shards, peers or values, so a node has as many series in a cluster of 900 as
// in one of 3. A shard is counted by the node that leads it: sum, or take the
// maximum, over the nodes.
package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/audit"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/replication/host"
	"github.com/ledgerline/ledgerline/internal/replication/usage"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// maxScrapes bounds the scrapes in progress, each of which takes the engine's lock.
const maxScrapes = 4

// Sources are the parts of a node that metrics are read from.
type Sources struct {
	Requests *Requests
	Meters   []*usage.Meter
	Host     interface {
		Stats() host.Stats
		Causes() *cause.Counts
		Disk() *api.Disk
		View() *topology.View
		Reports() (reports []*wire.Report, replicas int)
	}
	Logs interface {
		Stats() raftlog.Stats
		Backlog() int64
	}
	Engine interface{ Stats() pebblekv.Stats }
	// Clients, unless nil, says what clients hold of the node.
	Clients func() (connections, bytes int)
	// Either of these may be nil.
	Certs *certs.Credentials
	Audit *audit.Log
}

// Handler serves /metrics.
func Handler(s Sources) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		s.Requests.durations, s.Requests.errors, s.Requests.failures, collector{s, false},
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}

// NodeHandler serves only the metrics that name no table, for a node that cannot tell whether its caller may see more.
func NodeHandler(s Sources) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector{s, true})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}

type collector struct {
	Sources
	nodeOnly bool
}

// Describe declares nothing, since the series come and go with leadership.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	reports, replicas := c.Host.Reports()
	scrape(out).gauge("replicas", "Replicas on this node.", float64(replicas), nil)
	led := scrape(out).replicas(c.Host.View(), reports)
	scrape(out).host(c.Host.Stats())
	scrape(out).storage(c.Sources)
	if c.nodeOnly {
		scrape(out).gauge("credentials_unconfirmed", "Present while the node cannot tell what has been revoked, and so shows no tables.", 1, nil)
		return
	}
	scrape(out).tableWaits(usage.SumWaits(c.Meters, c.Host.View()))
	scrape(out).shards(c.Host.View(), led)
	scrape(out).causes(c.Host.Causes())
	scrape(out).shortcuts()
	if c.Clients != nil {
		connections, bytes := c.Clients()
		scrape(out).gauge("client_connections", "Connections on which a client has authenticated.", float64(connections), nil)
		scrape(out).gauge("client_memory_bytes", "Memory reserved for clients' requests and unsent replies.", float64(bytes), nil)
	}
	scrape(out).security(c.Sources)
}

type scrape chan<- prometheus.Metric

func (s scrape) gauge(name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("ledgerline_"+name, help, nil, labels), prometheus.GaugeValue, value)
}

func (s scrape) counter(name, help string, value uint64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("ledgerline_"+name+"_total", help, nil, nil), prometheus.CounterValue, float64(value))
}

func (s scrape) host(h host.Stats) {
	s.counter("elections", "Elections that this node has won, hand-overs included.", h.Elections)
	s.counter("raft_entries", "Raft entries proposed.", h.Entries)
	s.counter("raft_commands", "Commands proposed; an entry holds many.", h.Commands)
	s.counter("raft_read_index_rounds", "Rounds that confirmed a leader for reads.", h.Rounds)
	s.counter("index_fetches", "Fetches that index shards have sent to base shards.", h.Fetches)
	s.counter("index_provisos", "Queries that were answered without a round, since their clients asked a follower themselves.", h.Provisos)
	s.counter("index_base_reads", "Reads at base shards that lookups needed, for rows that were marked or under no lease.", h.BaseReads)
	s.counter("snapshots_sent", "Snapshots sent to replicas that are new or far behind.", h.SnapshotsSent)
	s.counter("snapshots_installed", "Snapshots received.", h.SnapshotsInstalled)
	s.counter("checksum_bytes", "Bytes that consistency checks have hashed.", h.CheckedBytes)
	s.counter("checksum_differences", "Consistency checks, led by this node, in which replicas differed.", h.Differences)
	s.counter("disk_damage", "Finds of damage to this node's files.", h.Damage)
	sick := 0.0
	if h.Sick {
		sick = 1
	}
	s.gauge("sick", "1 while this node hands its leaderships over, for being far slower than its peers.", sick, nil)
	s.gauge("detours", "Nodes that this one reaches only by way of others.", float64(h.Detours), nil)
	s.gauge("replicas_damaged", "Replicas that have yet to get back what they lost.", float64(h.Damaged), nil)
	s.counter("replicas_discarded", "Replicas that gave up their state, to be rebuilt from the others.", h.Rebuilds)
	s.counter("requests_shed", "Requests refused because a lane or the log was behind.", h.Refused)
	s.counter("frames_dropped", "Frames from other nodes that met a full lane.", h.Dropped)
	s.gauge("lane_delay_seconds", "How long work waits for the busiest lane.", h.LaneDelay.Seconds(), nil)
}

func (s scrape) storage(from Sources) {
	log, engine := from.Logs.Stats(), from.Engine.Stats()
	s.counter("log_syncs", "Syncs of the Raft log.", log.Syncs)
	s.counter("log_written_bytes", "Bytes written to the Raft log.", log.WrittenBytes)
	s.gauge("log_segments", "Files that the Raft log takes.", float64(log.Segments), nil)
	s.gauge("log_backlog_bytes", "Bytes that wait for a sync.", float64(from.Logs.Backlog()), nil)
	s.gauge("engine_disk_bytes", "Disk taken by records, entries and change logs.", float64(engine.DiskBytes), nil)
	s.gauge("engine_memory_bytes", "Memory in the block cache and the write buffers.", float64(engine.MemoryBytes), nil)
	s.gauge("engine_compaction_debt_bytes", "Bytes that compactions have yet to write.", float64(engine.CompactionDebt), nil)
	s.gauge("engine_read_amplification", "Files that a read may have to look in.", float64(engine.ReadAmp), nil)
	s.counter("engine_written_bytes", "Bytes written by flushes and compactions.", engine.WrittenBytes)
	s.counter("engine_cache_hits", "Blocks found in the cache.", engine.CacheHits)
	s.counter("engine_cache_misses", "Blocks read from the disk.", engine.CacheMisses)
	s.counter("engine_write_stalls", "Times that writes waited for a flush or a compaction.", engine.WriteStalls)
	disk, full := from.Host.Disk(), 0.0
	if disk.GetState() != api.Disk_OK {
		full = 1
	}
	s.gauge("disk_full", "1 while writes are refused for lack of space on this node.", full, nil)
	s.gauge("disk_free_bytes", "Free space on the node's disk.", float64(disk.GetFreeBytes()), nil)
	s.gauge("disk_reserve_bytes", "The free space below which writes are refused.", float64(disk.GetReserveBytes()), nil)
	s.gauge("disk_size_bytes", "The size of the node's disk.", float64(disk.GetSizeBytes()), nil)
}
