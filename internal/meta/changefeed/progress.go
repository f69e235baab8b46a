package changefeed

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// NoteInterval is how often a consumer that is reading says how far it is.
const NoteInterval = 5 * time.Second

// CaughtUp reports whether a consumer has got through a backlog between two lags. That is noted at once, since a job
// that then ends would otherwise be shown as far behind as when it began.
func CaughtUp(beforeMs, nowMs uint64) bool {
	const currentMs = uint64(NoteInterval / time.Millisecond)
	return beforeMs > currentMs && nowMs <= currentMs
}

// AsOf returns what consumers and backups have noted, with their lags at some time. A consumer's
// stands as it was noted until the next note is overdue, and a backup's is its age.
func AsOf(view *topology.View, noted []*api.Progress, now time.Time) (current []*api.Progress) {
	for _, p := range noted {
		if p.Table != "" && view.TableNamed(p.Table).GetChanges() == nil {
			continue
		}
		if p.Owner == 0 && schema.CheckProgress(p) != nil { // Version 0.1.0 stored any name.
			continue
		}
		p = p.CloneVT()
		p.Owner = 0
		if p.Table == "" || now.Sub(time.UnixMilli(p.HeardMs)) > 3*NoteInterval {
			p.LagMs = uint64(max(now.UnixMilli()-p.ThroughMs, 0))
		}
		current = append(current, p)
	}
	return current
}

// OnePerName keeps the latest of the backups whose places have one name, since people and alerts know a backup by that.
// It takes the notes in the catalog's order.
func OnePerName(noted []*api.Progress) (shown []*api.Progress) {
	for _, p := range noted {
		if last := len(shown) - 1; last < 0 || shown[last].Table != p.Table || shown[last].Name != p.Name {
			shown = append(shown, p)
		} else if p.HeardMs > shown[last].HeardMs {
			shown[last] = p
		}
	}
	return shown
}
