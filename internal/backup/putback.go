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
//
// So the rule is: a manifest has been put back if it ends before a cut that its cluster has noted of the same backup, or at the same site.

// LastCut is what a cluster has been told of the places of one name. It must be asked for before the manifest is read.
type LastCut struct {
	cluster uint64
	notes   []*api.Progress
}

// AskLastCut has no notes if the cluster has made no backup to a place of that name, or has forgotten it.
func AskLastCut(ctx context.Context, status StatusFunc, s store.Store) (LastCut, error) {
	reply, err := status(ctx, &api.StatusRequest{})
	if err != nil {
		return LastCut{}, err
	} else if !reply.CatalogUp {
		return LastCut{}, api.Errorf(api.Error_UNAVAILABLE, "the catalog does not answer")
	}
	others := func(p *api.Progress) bool { return p.Table != "" || p.Name != s.String() }
	return LastCut{reply.Cluster, slices.DeleteFunc(reply.Progress, others)}, nil
}

// Judges reports whether it knows a manifest's backup.
func (l LastCut) Judges(m *archive.Manifest) bool {
	return slices.ContainsFunc(l.notes, func(p *api.Progress) bool { return p.Backup == m.ID })
}

// Check refuses a manifest that has been put back.
func (l LastCut) Check(m *archive.Manifest, s store.Store) error {
	for _, p := range l.notes {
		if m.Cluster != l.cluster || m.ThroughUs == 0 || m.ThroughUs/1000 >= p.ThroughMs {
			continue
		}
		if p.Backup == m.ID || p.Site != 0 && p.Site == s.Site() {
			return fmt.Errorf("the backup at %v ends at %s, but its cluster has stored a cut of %s there, so an older manifest has been put back",
				s, archive.Moment(m.ThroughUs), archive.Moment(p.ThroughMs*1000))
		}
	}
	return nil
}
