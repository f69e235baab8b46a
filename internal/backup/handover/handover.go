// Package handover orders the puts of records that take unique values from each other, for those who copy another store's
// last records and so lack the steps by which it got there.
package handover

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const readsAtOnce = 256

// Order takes records with distinct keys, and returns their places in groups. Those of one group must be put in one
// transaction, after the earlier groups that have their givers: the records that now have a value which they take.
func Order(ctx context.Context, c *client.Client, t *api.Table, puts [][]byte) (groups, givers [][]int, _ error) {
	var unique []*schema.Index
	for _, x := range t.Indexes {
		if x.Definition.Unique && topology.IndexNamed(t, x.Name) == x {
			unique = append(unique, schema.NewIndex(t, x.Definition))
		}
	}
	type value struct {
		index   int
		encoded string
	}
	valuesOf := func(record []byte) (values []value) {
		for i, x := range unique {
			entries, _ := x.Entries(record, nil) // A record that cannot be indexed has no value.
			for _, e := range entries {
				values = append(values, value{i, string(e.Key[:e.SortAt])})
			}
		}
		return values
	}
	var readers errgroup.Group
	readers.SetLimit(readsAtOnce)
	held := make([][]value, len(puts))
	for i, put := range puts {
		readers.Go(func() error {
			key, err := schema.Key(t, put)
			if err != nil {
				return err
			}
			now, err := c.Get(ctx, &api.GetRequest{Table: t.Name, Key: keys.Document(t.Key, key)})
			if held[i] = valuesOf(now.GetRecord()); errors.Is(err, client.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, nil, err
	}
	holders, givers := map[value]int{}, make([][]int, len(puts))
	for i, values := range held {
		for _, v := range values {
			holders[v] = i
		}
	}
	for i, put := range puts {
		for _, v := range valuesOf(put) {
			if holder, isHeld := holders[v]; isHeld && holder != i {
				givers[i] = append(givers[i], holder)
			}
		}
	}
	return rings(givers), givers, nil
}
