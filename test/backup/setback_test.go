package backup_test

import (
	"errors"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// The cluster is rolled back after a restore has counted its table's records.
func finishAfterARollback(r rig) {
	create := &api.CreateTable{Name: "again", Key: []string{"id"}, Shards: 1, Origin: &api.Origin{From: "a backup"}}
	_, err := r.Alter(r.Context(), &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}})
	r.check(err)
	finish := func(meanwhile func()) error {
		catalog, err := r.Catalog(r.Context())
		r.check(err)
		finish := &api.FinishRestore{Table: "again", From: "a backup", Era: new(new(topology.View).Apply(catalog).History().CatalogEra())}
		meanwhile()
		_, err = r.Alter(r.Context(), &api.AlterRequest{Change: &api.AlterRequest_FinishRestore{FinishRestore: finish}})
		return err
	}
	r.refused(finish(r.copyDisks()), "may have been rolled back")
	r.check(finish(func() {}))
}

// The cluster loses a write that the backup has yet to read. A restore of a moment that had it should have it, or refuse.
func unreadLostWrites(r rig) {
	p := r.beginPast()
	b := r.open(p.place)
	p.changeAndCut(b)
	putBack := r.copyDisks()
	_, err := r.Table("accounts").Put(r.Context(), account{500, "lost@accounts", ""})
	moment := time.Now()
	putBack()
	r.check(errors.Join(err, b.Cut(r.Context())))
	lost := backup.RestoreOptions{At: moment, Tables: []string{"accounts"}, As: "again"}
	r.refused(r.restore(p.place, lost), "--accept-lost-writes")
	lost.AcceptLostWrites = true
	r.check(r.restore(p.place, lost))
	r.has("again", p.had[0])

	// Neither the next cut nor a split is in doubt.
	r.check(r.Table("accounts").Reshard(r.Context(), 7))
	r.check(r.Table("accounts").AwaitResharded(r.Context(), nil))
	moment = time.Now()
	r.check(b.Cut(r.Context()))
	r.check(r.restore(p.place, backup.RestoreOptions{At: moment, Tables: lost.Tables, As: "later"}))
}
