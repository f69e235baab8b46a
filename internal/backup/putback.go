package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// A manifest that has been put back, by mistake or by whoever can write to the place, is as sound as it ever was. Nothing in the
// place can tell it from that of a backup which has stopped. But the cluster is told of each cut once that is stored.

// LastCut is what a cluster has been told of a place. It must be asked for before the manifest is read.
type LastCut struct {
	backup    uint64
	throughMs int64
}

// AskLastCut returns the zero LastCut if the cluster has made no backup to a place of that name, or has forgotten it.
func AskLastCut(ctx context.Context, status StatusFunc, s store.Store) (LastCut, error) {
	reply, err := status(ctx, &api.StatusRequest{})
	if err != nil {
		return LastCut{}, err
	} else if !reply.CatalogUp {
		return LastCut{}, api.Errorf(api.Error_UNAVAILABLE, "the catalog does not answer")
	}
	at := slices.IndexFunc(reply.Progress, func(p *api.Progress) bool { return p.Table == "" && p.Name == s.String() })
	if at < 0 {
		return LastCut{}, nil
	}
	return LastCut{reply.Progress[at].Backup, reply.Progress[at].ThroughMs}, nil
}

// Judges reports whether it is of a manifest's backup. Another may have a place of the same name, at another server or on another machine.
func (l LastCut) Judges(m *archive.Manifest) bool { return l.backup == m.ID }

// Check refuses a manifest that ends before the cut.
func (l LastCut) Check(m *archive.Manifest, s store.Store) error {
	if !l.Judges(m) || m.ThroughUs == 0 || m.ThroughUs/1000 >= l.throughMs {
		return nil
	}
	return fmt.Errorf("the backup at %v ends at %s, but its cluster has stored a cut of %s there, so an older manifest has been put back",
		s, archive.Moment(m.ThroughUs), archive.Moment(l.throughMs*1000))
}
