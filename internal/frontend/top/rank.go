// Package top turns what the lanes have measured (package usage) into the ranking that one caller may see.
//
// A caller sees only the work for tables on which it has auth.TopRight, and shares are of that work alone. Only *:admin sees who
// the other callers are, as only it may list the API keys.
package top

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/replication/usage"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// MaxRows bounds a ranking.
	MaxRows   = 100
	usualRows = 20
	// others stands for all the accounts that a viewer may not tell apart.
	others = math.MaxUint64
)

// Check refuses a request that no cluster would answer.
func Check(req *api.TopRequest) error {
	if _, known := api.TopRequest_By_name[int32(req.By)]; !known {
		return api.Errorf(api.Error_INVALID, `"by" must be caller, key or value`)
	}
	if req.Limit > MaxRows {
		return api.Errorf(api.Error_INVALID, `"limit" may be at most %d`, MaxRows)
	}
	return nil
}

// CheckViewer refuses a caller who could see no work at all, and would take its empty ranking for an idle cluster.
func CheckViewer(rights auth.Rights, req *api.TopRequest) *api.Error {
	switch {
	case rights.AllowOnSome(auth.TopRight(req)):
		return nil
	case rights.AllowOnSome(api.Grant_READ):
		return api.Errorf(api.Error_FORBIDDEN, "this API key may scan no table, so it may rank only callers, and not keys or values")
	}
	return api.Errorf(api.Error_FORBIDDEN, "a ranking covers the tables that its API key may read, and this one may read none")
}

// Viewer is whoever asks for a ranking.
type Viewer struct {
	View    *topology.View
	Rights  auth.Rights
	Account quota.Account
}

// Measured is the work of the whole cluster. Several viewers share it, so it must not be changed.
type Measured struct {
	// Usage has its largest rows first.
	Usage *wire.Usage
	// Names are those of the callers that have no API key.
	Names     map[quota.Account]string
	Unreached []string
}

// Rank answers a request that has passed Check.
func (v Viewer) Rank(req *api.TopRequest, m *Measured) *api.TopReply {
	total := 0.0
	for _, table := range v.visible(m.Usage.Tables, req) {
		total += table.Time
	}
	rows := v.visible(m.Usage.Rows, req)
	if req.By == api.TopRequest_CALLER {
		rows = ByAccount(rows)
	}
	reply := &api.TopReply{Unreached: m.Unreached}
	for _, row := range rows[:min(len(rows), int(cmp.Or(req.Limit, usualRows)))] {
		shown := &api.TopRow{
			Table: v.View.Table(row.Table).Name, Index: row.Index, Operation: row.Operation, Name: row.Name,
			CallsPerSecond: round(row.CallsPerSecond, 1), MsPerSecond: round(1000*row.Time, 3),
		}
		if row.Time > 0 {
			// A transaction's home works on keys of other tables, so a row can have more than its own table.
			shown.Share = round(row.Time/max(total, row.Time), 4)
		}
		switch caller := v.nameOf(quota.Account(row.Account), m); {
		case req.By == api.TopRequest_CALLER:
			shown.Name = caller
		case row.Lead > row.Time/2 && row.Account != others:
			shown.Caller = caller
		}
		reply.Rows = append(reply.Rows, shown)
	}
	return reply
}

// visible returns copies of the rows that the viewer may see, of one table or of all.
func (v Viewer) visible(rows []*wire.UsageRow, req *api.TopRequest) (shown []*wire.UsageRow) {
	seesCallers := v.Rights.Allow(auth.AllTables, api.Grant_ADMIN)
	for _, row := range rows {
		table := v.View.Table(row.Table)
		// A grant goes by name, and gives no right on a dropped table that had the same one.
		if table == nil || v.View.TableNamed(table.Name).GetId() != table.Id ||
			!v.Rights.Allow(table.Name, auth.TopRight(req)) || req.Table != "" && req.Table != table.Name {
			continue
		}
		row = row.CloneVT()
		if !seesCallers && row.Account != uint64(v.Account) {
			row.Account = others
		}
		shown = append(shown, row)
	}
	return shown
}

// ByAccount adds up the rows of each account, given the largest first. A sum is described as its largest part is.
func ByAccount(rows []*wire.UsageRow) []*wire.UsageRow {
	sums := map[uint64]*wire.UsageRow{}
	for _, row := range rows {
		if sum := sums[row.Account]; sum != nil {
			sum.Time += row.Time
			sum.CallsPerSecond += row.CallsPerSecond
		} else {
			sums[row.Account] = row.CloneVT()
		}
	}
	return slices.SortedFunc(maps.Values(sums), usage.LargestFirst)
}

func (v Viewer) nameOf(account quota.Account, m *Measured) string {
	if account == others {
		return "(others: only *:admin sees who)"
	}
	return NameOf(v.View, account, m.Names[account])
}

// NameOf says whose an account is, given what a node's Callers know of it, if anything.
func NameOf(view *topology.View, account quota.Account, known string) string {
	switch {
	case account == 0:
		return "(the cluster)"
	case account.IsKey():
		return cmp.Or(view.APIKey(uint32(account)).GetName(), "(a revoked key)")
	}
	return cmp.Or(known, fmt.Sprintf("(a caller of another node, %x)", uint64(account)))
}

func round(x float64, decimals int) float64 {
	return math.Round(x*math.Pow10(decimals)) / math.Pow10(decimals)
}
