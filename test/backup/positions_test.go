package backup_test

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

func TestPositionsBelongOnlyToATableThatHasComeWithThem(t *testing.T) {
	p := smallPair(t)
	name := schema.PositionsOf("accounts")
	belongs := func(r rig, want bool) {
		t.Helper()
		if _, id := schema.Positioned(r.view().TableNamed(name)); want && id != r.tableID() || !want && id != 0 {
			t.Errorf("the positions belong to table %d, and the accounts are table %d", id, r.tableID())
		}
	}
	p.check(p.standby.followOnce(p.place, ""))
	create := &api.CreateTable{Name: name, Key: []string{"key"}, Labels: []*api.Label{schema.PositionsLabel(p.tableID())}}
	p.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}})
	p.cut()
	_, err := p.promote(backup.PromoteOptions{})
	p.check(err)
	belongs(p.standby, true)

	s := p.standby
	s.check(s.Table(name).Drop(t.Context()))
	s.check(s.restore(p.place, backup.RestoreOptions{Tables: []string{name}}))
	belongs(s, false)

	s.check(s.Table(name).Drop(t.Context()))
	s.check(s.Table("accounts").Drop(t.Context()))
	s.check(s.restore(p.place, backup.RestoreOptions{}))
	belongs(s, true)
}
