package traffic

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

const (
	// So many merchants are listed at once.
	listers = 96
	// An index may differ from its table for so many looks, a pause apart, before that is wrong.
	looks     = 10
	lookPause = time.Second
)

// Load writes this part's records.
func (g *Generator) Load(ctx context.Context, progress func(done, total int64)) error {
	err := quillmart.Load(ctx, g.Store, g.Data, g.Part, progress)
	if err == nil {
		g.NoteLoaded()
	}
	return err
}

// NoteLoaded takes the store to have this part's records as they are first written.
func (g *Generator) NoteLoaded() {
	g.Oracle.LoadedBy(g.now())
	g.settle()
	for id := g.Part.After(0); id <= g.Data.Orders; id += g.Part.Count {
		g.Oracle.HasOrder(g.Data.Order(id))
	}
}

func (g *Generator) settle() {
	if g.TrackedOrders > 0 {
		g.Oracle.Settle(g.TrackedOrders)
	}
}

// Recall is Resume from what the last run's oracle has saved.
func (g *Generator) Recall(saved io.Reader) error {
	g.Oracle.LoadedBy(g.now())
	return g.Oracle.Recall(saved)
}

// Resume learns this part's records from a store that earlier runs have loaded and changed.
func (g *Generator) Resume(ctx context.Context) error {
	g.Oracle.LoadedBy(g.now())
	g.settle()
	var accounts int64
	err := g.Store.EachAccount(ctx, func(a quillmart.Account) {
		g.Oracle.HasAccount(a)
		if a.ID <= g.Data.Accounts {
			accounts++
		}
	})
	if err == nil && accounts != g.Data.Accounts {
		err = fmt.Errorf("the store has %d of %d accounts: give the sizes that it was loaded with", accounts, g.Data.Accounts)
	}
	if err != nil {
		return err
	}
	return g.eachMerchant(ctx, func(ctx context.Context, merchant int64) error {
		right := true
		err := g.Store.EachListed(ctx, merchant, func(o quillmart.Order) {
			if right = right && g.Oracle.RightRow(merchant, &o); right {
				g.Oracle.HasOrder(o)
			}
		})
		if !right {
			return fmt.Errorf("merchant %d's orders are not those of this seed and size: give the ones that they were loaded with", merchant)
		}
		return err
	})
}

func (g *Generator) eachMerchant(ctx context.Context, do func(context.Context, int64) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listers)
	for merchant := int64(1); merchant <= g.Data.Merchants && ctx.Err() == nil; merchant++ {
		group.Go(func() error { return do(ctx, merchant) })
	}
	return group.Wait()
}

// Audit compares this part's records three ways, while it sends nothing: as the
// oracle, the tables and the indexes have them. The oracle hears of differences.
func (g *Generator) Audit(ctx context.Context, byStatus bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.auditAccounts(ctx) })
	group.Go(func() error { return g.auditOrders(ctx, byStatus) })
	return group.Wait()
}

// auditAccounts logs in to every account, which also finds any two with one email.
func (g *Generator) auditAccounts(ctx context.Context) error {
	var table []quillmart.Account
	err := g.Store.EachAccount(ctx, func(a quillmart.Account) {
		if g.Part.Owns(a.ID) {
			table = append(table, a)
		}
	})
	if err != nil {
		return err
	}
	g.Oracle.CheckAccounts(table)
	return g.logInTo(ctx, table)
}

func (g *Generator) logInTo(ctx context.Context, table []quillmart.Account) error {
	return quillmart.Each(ctx, int64(len(table)), func(ctx context.Context, i int64) error {
		got, err := g.Store.Login(ctx, table[i].Email)
		if err == nil && got.ID != table[i].ID {
			g.Oracle.Wrong(oracle.IndexDiverged, "account %d has %s, but a login gives account %d", table[i].ID, table[i].Email, got.ID)
		}
		return err
	}, nil)
}

func (g *Generator) auditOrders(ctx context.Context, byStatus bool) error {
	open := make([][]int64, g.Data.Merchants+1)
	statuses := stripes{}
	err := g.Store.EachOrder(ctx, func(o quillmart.Order) {
		if byStatus {
			statuses.add(o, g.Part)
		}
		if o.Merchant < 1 || o.Merchant > g.Data.Merchants {
			g.Oracle.Wrong(oracle.LostWrite, "order %d has merchant %d", o.ID, o.Merchant)
		} else if o.Open && g.Part.Owns(o.ID) {
			open[o.Merchant] = append(open[o.Merchant], o.ID)
		}
	})
	if err != nil {
		return err
	}
	err = g.eachMerchant(ctx, func(ctx context.Context, merchant int64) error {
		slices.Sort(open[merchant])
		tracked := slices.DeleteFunc(slices.Clone(open[merchant]), func(id int64) bool { return g.Oracle.IsSettled(merchant, id) })
		if has, loaded := int64(len(open[merchant])-len(tracked)), g.Oracle.SettledOf(merchant); has != loaded {
			g.Oracle.Wrong(oracle.LostWrite, "merchant %d has %d of its %d settled orders", merchant, has, loaded)
		}
		if ids := g.Oracle.Differing(merchant, tracked, g.Oracle.OpenOrders(merchant)); len(ids) > 0 {
			g.Oracle.Wrong(oracle.LostWrite, "%d orders of merchant %d are not as written, such as %d", len(ids), merchant, ids[0])
		}
		return g.auditListing(ctx, merchant, open[merchant])
	})
	if err != nil || !byStatus {
		return err
	}
	return g.auditStatuses(ctx, statuses)
}

func (g *Generator) auditListing(ctx context.Context, merchant int64, table []int64) error {
	return g.awaitAgreement(fmt.Sprint("of merchant ", merchant), func() ([]int64, error) {
		var listed []int64
		err := g.Store.EachListed(ctx, merchant, func(o quillmart.Order) {
			if g.Part.Owns(o.ID) {
				listed = append(listed, o.ID)
			}
			g.checkListed(merchant, o)
		})
		return g.Oracle.Differing(merchant, table, listed), err
	})
}

// checkListed checks the fields of a row of the index by merchant.
func (g *Generator) checkListed(merchant int64, o quillmart.Order) {
	if !g.Oracle.RightRow(merchant, &o) {
		g.Oracle.Wrong(oracle.IndexDiverged, "merchant %d lists %+v", merchant, o)
	}
}

// awaitAgreement looks again at an index that differs from its table in some orders, since it may only be behind.
func (g *Generator) awaitAgreement(which string, differing func() ([]int64, error)) error {
	for look := 1; ; look++ {
		ids, err := differing()
		if err != nil || len(ids) == 0 {
			return err
		}
		if look == looks || g.diverged.Load() {
			g.diverged.Store(true)
			g.Oracle.Wrong(oracle.IndexDiverged, "%d orders %s differ, such as %d", len(ids), which, ids[0])
			return nil
		}
		time.Sleep(lookPause)
	}
}
