package sim

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// Story says where to tell what a schedule does. Telling changes nothing that happens.
type Story struct {
	// To gets a line for each fault, call and election, and the nodes' logs.
	To io.Writer
	// Shard, unless 0, adds every message to and from that shard.
	Shard uint32
}

// note adds a line to the story and to the digest.
func (s *schedule) note(format string, args ...any) {
	line := fmt.Sprintf(format, args...)
	_, _ = fmt.Fprint(s.digest, s.now, line)
	s.tell(line)
}

func (s *schedule) tell(line string) {
	if s.story.To != nil {
		_, _ = fmt.Fprintf(s.story.To, "%10.6f %s\n", s.now.Seconds(), line)
	}
}

func (p *process) tellFrame(from uint32, data []byte) {
	if p.story.Shard == 0 {
		return
	}
	var frame wire.Frame
	wire.MustDecode(&frame, data)
	for _, e := range frame.Envelopes {
		if e.ToShard == p.story.Shard || e.FromShard == p.story.Shard {
			p.tell(fmt.Sprintf("  node %d -> %d: %v", from, p.node, e))
		}
	}
}

func (m *machine) logger() *slog.Logger {
	if m.story.To == nil {
		return slog.New(slog.DiscardHandler)
	}
	onSchedule := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.String("at", fmt.Sprintf("%.6f", m.now.Seconds()))
		}
		return a
	}
	return slog.New(slog.NewTextHandler(m.story.To, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: onSchedule})).With("on", m.String())
}
