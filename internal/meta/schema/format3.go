package schema

import (
	"fmt"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// version.Permit refuses the fields that data format 3 lacks. This file has the values of its fields that it refuses and
// format 4 takes. Without these checks, the answer during an upgrade would depend on which release leads the shard.

const (
	format3NameBytes   = 128
	format3FilterTerms = 32
)

// PermitQuery refuses a query that the cluster's format does not take.
func PermitQuery(format uint32, q *api.QueryRequest) *api.Error {
	switch {
	case q == nil:
	case q.Index == "":
		return version.Require(format, version.Format4, "a query without an index")
	case version.Behind(format) && GoesBack(q.Cursor):
		return version.Require(format, version.Format4, "a cursor that goes back")
	case len(q.Filter) > format3FilterTerms:
		return version.Require(format, version.Format4, fmt.Sprintf("a filter of more than %d conditions", format3FilterTerms))
	}
	return nil
}

// PermitAlter refuses a change to the catalog that the cluster's format does not take.
func PermitAlter(format uint32, req *api.AlterRequest) *api.Error {
	table, index := req.GetCreateTable().GetName(), req.GetCreateIndex().GetName().GetIndex()
	if max(len(table), len(index)) > format3NameBytes {
		return version.Require(format, version.Format4, fmt.Sprintf("a name of more than %d characters", format3NameBytes))
	}
	return nil
}

// PermitWrite refuses a write that the cluster's format does not take, given its record before and after.
func PermitWrite(format uint32, w *api.WriteRequest, before, after record.Doc) *api.Error {
	switch {
	case !version.Behind(format):
	case len(after) > record.MaxBytes:
		return version.Require(format, version.Format4, fmt.Sprintf("a record that is stored in more than %d bytes", record.MaxBytes))
	case w.GetOp() == api.WriteRequest_UPDATE && expr.ReachesInside(before, w):
		return version.Require(format, version.Format4, "an update of a field inside a map")
	}
	return nil
}
