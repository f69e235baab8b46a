package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Trace says where to tell what a schedule does. Telling changes nothing that happens.
type Trace struct {
	// To gets a line for each fault, call and election, and the nodes' logs.
	To io.Writer
	// Shard, unless 0, adds every message to and from that shard.
	Shard api.ShardID
}

// note adds a line to the trace and to the digest.
func (s *schedule) note(format string, args ...any) {
	for i, arg := range args {
		// Protobuf doubles the spaces of its text in one build in two, and the digest decides on some faults.
		if m, ok := arg.(proto.Message); ok {
			args[i] = strings.ReplaceAll(fmt.Sprint(m), "  ", " ")
		}
	}
	line := fmt.Sprintf(format, args...)
	_, _ = fmt.Fprint(s.digest, s.now, line)
	s.tell(line)
}

func (s *schedule) tellf(format string, args ...any) { s.tell(fmt.Sprintf(format, args...)) }

func (s *schedule) tell(line string) {
	if s.trace.To != nil {
		_, _ = fmt.Fprintf(s.trace.To, "%10.6f %s\n", s.now.Seconds(), line)
	}
}

func (p *process) tellFrame(from api.NodeID, data []byte) {
	if p.trace.Shard == 0 {
		return
	}
	var frame wire.Frame
	wire.MustDecode(&frame, data)
	for _, e := range frame.Envelopes {
		if d := e.GetDetour(); d != nil && d.Path[len(d.Path)-1] == p.node {
			p.tellFrame(d.Path[0], d.Frame)
		}
		if e.ToShard == p.trace.Shard || e.FromShard == p.trace.Shard {
			p.tell(fmt.Sprintf("  node %d -> %d: %v", from, p.node, e))
		}
	}
}

func (m *machine) logger() *slog.Logger {
	if m.trace.To == nil {
		return slog.New(logWatcher{slog.DiscardHandler, m})
	}
	onSchedule := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.String("at", fmt.Sprintf("%.6f", m.now.Seconds()))
		}
		return a
	}
	return slog.New(logWatcher{slog.NewTextHandler(m.trace.To, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: onSchedule}), m}).With("on", m.String())
}

// logWatcher fails a schedule in which Raft ignores a hand-over. That costs a lease and two elections, and shows nowhere else.
type logWatcher struct {
	slog.Handler
	machine *machine
}

func (logWatcher) Enabled(context.Context, slog.Level) bool { return true }

func (w logWatcher) WithAttrs(attrs []slog.Attr) slog.Handler {
	return logWatcher{w.Handler.WithAttrs(attrs), w.machine}
}

func (w logWatcher) Handle(ctx context.Context, r slog.Record) error {
	// Raft says the same of an ordinary campaign, which is simply repeated. Only one that a leader has ordered comes by stepFollower.
	if strings.Contains(r.Message, "pending configuration changes") && strings.Contains(string(debug.Stack()), ".stepFollower(") {
		w.machine.fail("%s ignores a hand-over: %s", w.machine, r.Message)
	}
	return w.Handler.Handle(ctx, r)
}

// tellReplicas shows where each replica of the traced shard stands.
func (w *world) tellReplicas(reports []*wire.Report) {
	short := func(members []*api.Member) (all []string) {
		for _, m := range members {
			all = append(all, fmt.Sprint(m.Replica, "@", m.Node, map[bool]string{true: " leaving"}[m.Leaving], map[bool]string{true: " given up"}[m.GivenUp]))
		}
		return all
	}
	id := w.trace.Shard
	w.tellf("plan of shard %d: %q, version %d", id, short(w.view.Shard(id).GetMembers()), w.view.Shard(id).GetVersion())
	for _, p := range w.processes() {
		if meta, g, pending := p.stored(id); meta != nil {
			w.tellf("node %d: voters %q, learners %q, demoted %d, index %d, placement %d; rejoining %v, damaged %v; logged %v; vector %v",
				p.node, short(g.GetVoters()), short(g.GetLearners()), g.GetDemoted(), g.GetIndex(), g.GetPlacementVersion(), meta.Rejoining, meta.Damaged, pending, meta.Vector)
		}
	}
	w.tellf("reports: %v", slices.DeleteFunc(slices.Clone(reports), func(r *wire.Report) bool { return r.Shard != id }))
}

// tellState ends the trace of a schedule that has failed with what the catalog and the shards say.
func (w *world) tellState() {
	if w.trace.To == nil {
		return
	}
	for _, t := range w.view.Tables() {
		w.tell(fmt.Sprint("table ", t))
	}
	for _, r := range w.reports() {
		w.tell(fmt.Sprint("report ", r, " of ", w.view.Shard(r.Shard)))
	}
}
