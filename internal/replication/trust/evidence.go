package trust

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// NodeLog is the id of the log that holds no entries, only a wire.NodeMeta.
const NodeLog = 0

// Directory is what a store's files show before its log is opened.
type Directory struct {
	// KnownCopy says that its fingerprint does not fit, or records that it is a copy which has yet to catch up.
	KnownCopy bool
	// Unproven says that its file system leaves that open.
	Unproven bool
	// Rewritten says that another program has changed the log's files since the node crashed.
	Rewritten bool
	// RevocationsLost says that its list of revoked certificates is damaged.
	RevocationsLost bool
}

// Evidence is all that a start knows of its disk.
type Evidence struct {
	Directory
	// Last is what the last run stored of itself. It is empty if there was none.
	Last *wire.NodeMeta
	// Empty says that the store has no log at all.
	Empty bool
	// EndInDoubt says that the note of the log's end is too damaged to show that the log is whole.
	EndInDoubt bool
	// MayLackLogs says that a replica's whole log may have been in a gap.
	MayLackLogs bool

	// MarkerFits says that the log was found to go as far as the marker says, and MarkerAhead that the same run's marker goes further.
	MarkerFits, MarkerAhead bool
	// MarkerReached is MarkerFits for the log's end once its damage has been recorded, which may lie further on.
	MarkerReached bool
	// MarkerOfNewStore says that the marker was made along with this store, and no run has begun since.
	MarkerOfNewStore bool

	// ViewVersion is that of the saved copy of the catalog, and Alone says that it lists no other node.
	ViewVersion uint64
	Alone       bool
}

// Gather reads a log that has just been opened, and that this run has not written to.
func Gather(dir Directory, m *marker.Marker, store *raftlog.Store, view *topology.View, self api.NodeID) Evidence {
	logs, last := store.Logs(), &wire.NodeMeta{}
	e := Evidence{Directory: dir, Last: last, Empty: len(logs) == 0, EndInDoubt: store.EndInDoubt()}
	if !e.Empty && logs[0].ID() == NodeLog {
		wire.MustDecode(last, logs[0].Meta())
		logs = logs[1:]
	}
	// If the other logs have been summarized since a gap, one that lay in it would have been too.
	e.MayLackLogs = len(store.Damage()) > 0 && (len(logs) == 0 && !store.GapsOutlived() || slices.ContainsFunc(logs, (*raftlog.Log).Doubtful))
	e.MarkerFits, e.MarkerAhead = m.Vouches(last.Run, store.FoundEnd()), m.Refutes(last.Run, store.FoundEnd())
	e.MarkerReached = m.Vouches(last.Run, store.Durable())
	e.MarkerOfNewStore = m.Vouches(view.Node(self).GetStore(), 0)
	e.ViewVersion, e.Alone = view.Version, len(view.Nodes()) <= 1
	return e
}

// ShowsCopy reports whether the fingerprint must now record that the directory is a copy.
// Files that were rewritten have lost nothing if the marker vouches for them, as after a crash and a chown.
func (e Evidence) ShowsCopy() bool { return (e.Rewritten || e.Unproven) && !e.MarkerFits }

// ShowsLostEnd reports whether the log must now record that it may once have gone further.
// A node that is alone has nobody to ask, and an older log there is a backup that was restored on purpose.
func (e Evidence) ShowsLostEnd() bool {
	return e.MarkerAhead && !e.Alone || e.EndInDoubt && !e.MarkerFits
}

func (e Evidence) isCopy() bool { return e.KnownCopy || e.ShowsCopy() }

func (e Evidence) isNew() bool { return e.Empty && e.MarkerOfNewStore }
