package topology

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A table that is dropped while a backup holds it stays in the catalog, without its name, until the backup has read its
// last writes. A view finds it only by its id.

// Dropped reports whether a table is such a one.
func Dropped(t *api.Table) bool { return t.GetDroppedUs() != 0 }

// Discarded reports whether a table is being dropped, and nobody will read its records again.
func Discarded(t *api.Table) bool { return t.GetDropping() && !t.KeptForBackups }

// HideDropped changes a delta so that, to a client which knows nothing of dropped tables, they have gone.
func HideDropped(d *api.Delta) *api.Delta {
	listed := d.Tables
	d.Tables, d.RemovedTables = nil, slices.Clip(d.RemovedTables)
	for _, t := range listed {
		if Dropped(t) {
			d.DroppedTables, d.RemovedTables = append(d.DroppedTables, t), append(d.RemovedTables, t.Id)
		} else {
			d.Tables = append(d.Tables, t)
		}
	}
	return d
}

// ShowDropped undoes HideDropped.
func ShowDropped(d *api.Delta) *api.Delta {
	for _, t := range d.DroppedTables {
		d.Tables = append(d.Tables, t)
		d.RemovedTables = slices.DeleteFunc(d.RemovedTables, func(id api.TableID) bool { return id == t.Id })
	}
	d.DroppedTables = nil
	return d
}

// TableForBackup returns the table with an id if a backup can read it.
func (v *View) TableForBackup(id api.TableID) (*api.Table, *api.Error) {
	if t := v.tables[id]; t != nil && !t.Restoring && !Discarded(t) {
		return t, nil
	}
	return nil, api.Errorf(api.Error_NOT_FOUND, "the table has been dropped").Because(api.Error_NO_TABLE)
}
