package host

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/absence"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// absences is the node's part in the rule of package absence.
type absences struct {
	*absence.Tracker
	catalogHeard atomic.Uint64
	campaignFrom time.Duration
}

func (a *absences) SetCatalogHeard(number uint64) { a.catalogHeard.Store(number) }

// openLogAndTrackAbsences reads the marker's time before the log is opened, since that begins a new run.
func (h *Host) openLogAndTrackAbsences() {
	cfg, c := &h.cfg, h.control
	presentAt, absent, known := cfg.Marker.PresentAt()
	c.openLog()
	if c.verdict.FirstRun { // The node has only just been given its view.
		presentAt, absent, known = cfg.Uptime(), false, true
	} else if !c.verdict.SameBoot {
		known = false
	}
	tracking := absence.Config{
		Long: cmp.Or(cfg.LongAbsence, api.LongAbsence), Uptime: cfg.Uptime, Store: cfg.Marker.SetPresentAt,
	}
	h.absences.Tracker = absence.NewTracker(tracking, presentAt, absent, known)
	// Nodes that restart without an absence ask nobody before they serve. They must not confirm writes in a life so
	// short that it fits between two probes of a give-up.
	if !c.verdict.FirstRun && !h.absences.Lasts() {
		h.absences.campaignFrom = c.Now() + absence.SteadyAfter
	}
}

// withoutAbsentSupport takes the envelopes of a node that was absent. If this one was too, both may have been given
// up, so it leaves out whatever would count towards a majority here.
func (h *Host) withoutAbsentSupport(envelopes []*wire.Envelope) []*wire.Envelope {
	number, lasts := h.absences.Latest()
	if !lasts {
		return envelopes
	}
	// It is no use to a copy that the others have all answered, since its own original may have given them up.
	catalogHeard := h.absences.catalogHeard.Load() == number && h.Origin() != fingerprint.Copied
	return slices.DeleteFunc(envelopes, func(e *wire.Envelope) bool {
		return isSupport(e) && (e.ToShard != api.CatalogShard || !catalogHeard)
	})
}

// isSupport reports whether an envelope is a vote for a replica, or acknowledges its entries or its leadership.
func isSupport(e *wire.Envelope) bool {
	if round := e.GetReadIndex(); round != nil {
		// A round with a call checks another node's leader, and one without a term is the catalog's inquiry.
		return round.Ack && e.Call == 0 && round.Term != 0
	}
	kind := raftpb.MessageType(e.GetRaft().GetType())
	answer := kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgVoteResp || kind == raftpb.MsgAppResp
	return answer && !e.GetRaft().GetReject()
}

// mayAnswer keeps a copied directory out of the catalog's inquiry. Its original may have given the asker up.
// An unproven disk confirms no leader either, not even for a caller on its own node.
func (h *Host) mayAnswer(round *wire.ReadIndex) bool {
	return (round.Term != 0 || h.Origin() != fingerprint.Copied) && !h.control.escrows.unproven.Load()
}

func (c *control) Absence() (number uint64, lasts bool) { return c.host.absences.Latest() }

// EndAbsence follows the saved view through the log and then through every worker.
// So each replica that the view has given up or dropped is out of its group before the node counts again.
func (c *control) EndAbsence(number uint64) {
	end := func() {
		c.host.absences.End(number)
		c.onEveryWorker(func(w *worker) { w.replicas.AbsenceEnded() }, func() {})
	}
	c.storeMeta(func() { c.onEveryWorker(func(*worker) {}, end) })
}
