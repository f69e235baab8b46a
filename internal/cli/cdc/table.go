package cdc

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

// positionRow has a digest for its key, since the table's own may be of any shape.
type positionRow struct {
	Key  []byte   `json:"key"`
	Last Position `json:"last"`
}

// try may be repeated whatever its outcome, since a late try finds another version of the position.
func (im *Import) try(ctx context.Context, lines [][]*Change) (applied int, _ error) {
	all := &api.TransactRequest{}
	for _, line := range lines {
		later, writes, err := im.plan(ctx, line)
		if err != nil {
			return 0, err
		}
		applied, all.Writes = applied+later, append(all.Writes, writes...)
	}
	if applied == 0 {
		return 0, nil
	}
	_, err := im.Client.Transact(ctx, all)
	return applied, err
}

// plan takes one key's changes. Unless none is new, it returns the write of the position and then that of the record.
func (im *Import) plan(ctx context.Context, changes []*Change) (applied int, _ []*api.WriteRequest, _ error) {
	positions, digest := schema.PositionsOf(im.Table.Name), sha256.Sum256([]byte(changes[0].key))
	var row positionRow
	version, err := im.Client.Table(positions).Get(ctx, client.Fields{"key": digest[:]}, &row)
	if err != nil && !isAbsent(err) {
		return 0, nil, err
	}
	var last *Change
	for _, c := range changes {
		later := version == 0 && last == nil
		if !later {
			if later, err = c.follows(row.Last); err != nil {
				return 0, nil, err
			}
		}
		if later && c.mayLackLists && hasNull(c.Fields) {
			if err := im.checkLists(ctx, last, c); err != nil {
				return 0, nil, err
			}
		}
		if later {
			applied, last, row = applied+1, c, positionRow{digest[:], c.after(row.Last)}
		}
	}
	if last == nil {
		return 0, nil, nil
	}
	write := &api.WriteRequest{Table: im.Table.Name, Fields: last.Fields}
	if last.Deletes {
		write = &api.WriteRequest{Table: im.Table.Name, Op: api.WriteRequest_DELETE, Key: last.Fields, MayBeAbsent: true}
	}
	fields, err := record.Marshal(row)
	return applied, []*api.WriteRequest{{Table: positions, Fields: fields, IfVersion: new(api.LSN(version))}, write}, err
}

func isAbsent(err error) bool {
	return errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrNoTable)
}

// checkLists holds an update against the change before it or, if that is nil, against the record.
func (im *Import) checkLists(ctx context.Context, before, update *Change) error {
	if before != nil {
		return checkNoListIsLost(before.Fields, update.Fields)
	}
	var old record.Doc
	if _, err := im.Client.Table(im.Table.Name).Get(ctx, keys.Document(im.Table.Key, []byte(update.key)), &old); err != nil && !isAbsent(err) {
		return err
	}
	return checkNoListIsLost(old, update.Fields)
}

// openPositions makes the table of positions, or finds that it is about the same two tables.
func (im *Import) openPositions(ctx context.Context, source string) error {
	name := schema.PositionsOf(im.Table.Name)
	labels := []*api.Label{{Name: "source", Value: source}, schema.PositionsLabel(im.Table.Id)}
	find := func() (*api.Table, error) {
		whole, err := im.Client.Catalog(ctx)
		return new(topology.View).Apply(whole).TableNamed(name), err
	}
	t, err := find()
	if err == nil && t == nil {
		create := &api.CreateTable{Name: name, Key: []string{"key"}, Labels: labels}
		if _, err = im.Client.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}); err == nil {
			t, err = find()
		}
	}
	if err != nil {
		return fmt.Errorf("table %s, which notes the changes that have been applied: %w", name, err)
	}
	if !slices.ContainsFunc(t.GetLabels(), func(l *api.Label) bool { return l.EqualVT(labels[1]) }) {
		return fmt.Errorf("table %s is not about the present table %s, which may have been restored or made again; "+
			"drop it, and then import all changes since that table's records were current", name, im.Table.Name)
	}
	for _, label := range t.Labels {
		if label.Name == "source" {
			im.source = label.Value
		}
	}
	return nil
}
