package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// Kind says what an operation asked for.
type Kind string

// The kinds of operation.
const (
	KindPut    Kind = "put"
	KindUpdate Kind = "update"
	KindDelete Kind = "delete"
	KindCheck  Kind = "check"
	KindGet    Kind = "get"
	KindScan   Kind = "scan"
	KindQuery  Kind = "query"
	KindCreate Kind = "create"
	KindDrop   Kind = "drop"
	// KindIndexScan reads all the values of an index.
	KindIndexScan Kind = "index scan"
)

// Failure is an error's code as the HTTP API spells it, or empty for success.
type Failure string

// The failures that the checkers tell apart.
const (
	Invalid         Failure = "invalid"
	NotFound        Failure = "not_found"
	Duplicate       Failure = "duplicate"
	ConditionFailed Failure = "condition_failed"
	Overloaded      Failure = "overloaded"
	NotCurrent      Failure = "not_current"
	CursorExpired   Failure = "cursor_expired"
	IndexNotReady   Failure = "index_not_ready"
	Unavailable     Failure = "unavailable"
	// Unknown is also what a lost reply is recorded as.
	Unknown Failure = "outcome_unknown"
	// Cancelled is what became of a part whose transaction was refused for another part.
	Cancelled Failure = "cancelled"
)

// Call says who made a call and when. Sent is read before the request leaves,
// and Done after the reply has come or the client has given up.
type Call struct {
	// Client links a page to the one whose cursor it continues.
	Client string        `json:"client"`
	Sent   time.Duration `json:"sent"`
	Done   time.Duration `json:"done"`
	// Audit marks the calls made at the end, once every fault is healed, all
	// writes have stopped and the indexes have caught up. They must be answered.
	Audit bool `json:"audit,omitempty"`
}

// Op is one call and its answer. Writes to one key under one request id are
// tries of the same write; a client that retries by itself may record them as one.
type Op struct {
	Call
	Kind  Kind   `json:"kind"`
	Table string `json:"table"`
	Index string `json:"index,omitempty"`
	// Transaction is the same for all the parts of all the tries of one, and for the parts of a transactional get.
	Transaction string `json:"transaction,omitempty"`

	// Key is nil for a put, whose Fields hold it.
	Key             Record         `json:"key,omitempty"`
	Fields          Record         `json:"fields,omitempty"`
	Remove          []string       `json:"remove,omitempty"`
	RequestID       string         `json:"request_id,omitempty"`
	Retry           bool           `json:"retry,omitempty"`
	IfVersion       *api.LSN       `json:"if_version,omitempty"`
	IfAbsent        bool           `json:"if_absent,omitempty"`
	Condition       *api.Condition `json:"condition,omitempty"`
	Actions         []*api.Action  `json:"actions,omitempty"`
	Upsert          bool           `json:"upsert,omitempty"`
	ReturnOld       bool           `json:"return_old,omitempty"`
	ReturnOnFailure bool           `json:"return_on_failure,omitempty"`
	Search          *Search        `json:"search,omitempty"`
	NewTable        *Table         `json:"new_table,omitempty"`
	NewIndex        *Index         `json:"new_index,omitempty"`

	Failure Failure `json:"failure,omitempty"`
	Message string  `json:"message,omitempty"`
	Version api.LSN `json:"version,omitempty"`
	Token   string  `json:"token,omitempty"`
	// Old is the record that a write replaced, or that failed its condition, if it asked for that.
	Old Record `json:"old,omitempty"`
	// Rows holds every record that came back, from any kind of call.
	Rows   []Row   `json:"rows,omitempty"`
	Cursor string  `json:"cursor,omitempty"`
	LagMs  *uint32 `json:"lag_ms,omitempty"`
	// Back is the cursor that turns the walk round.
	Back string `json:"back,omitempty"`
	// StoppedEarly says that a page has examined as much as one may.
	StoppedEarly bool `json:"stopped_early,omitempty"`
	// Count and Sums answer a query that counts.
	Count uint64   `json:"count,omitempty"`
	Sums  []string `json:"sums,omitempty"`
	// Restored says that a scan is of a backup's cut, which has all of a transaction or none.
	Restored bool `json:"restored,omitempty"`

	// rise is that of the call's history, if it has one.
	rise *Rise
}

// Search is what a query asked of its index.
type Search struct {
	Match      Record         `json:"match"`
	Lower      *Bound         `json:"lower,omitempty"`
	Upper      *Bound         `json:"upper,omitempty"`
	Descending bool           `json:"descending,omitempty"`
	Limit      int            `json:"limit,omitempty"`
	Cursor     string         `json:"cursor,omitempty"`
	Filter     *api.Condition `json:"filter,omitempty"`
	Full       bool           `json:"full,omitempty"`
	Inexact    bool           `json:"inexact,omitempty"`
	Consistent bool           `json:"consistent,omitempty"`
	// Count asks for the number of all the rows, and for the sums of some fields.
	Count bool     `json:"count,omitempty"`
	Sum   []string `json:"sum,omitempty"`
	// Tokens are as the writes returned them. A client that merged some before
	// sending records the originals.
	Tokens []string `json:"tokens,omitempty"`
}

// Bound is one end of a range of the sort fields.
type Bound struct {
	Fields    Record `json:"fields"`
	Exclusive bool   `json:"exclusive,omitempty"`
}

// Row is a record that came back. Only a whole record has a version.
type Row struct {
	Record  Record  `json:"record"`
	Version api.LSN `json:"version,omitempty"`
}

// RequestID is the same for all the tries of a write. Stamped ones have UUIDs that differ in their first 6 bytes, the time.
func RequestID(req *api.WriteRequest) string {
	if id, err := uuid.FromBytes(req.RequestId); err == nil && req.Stamped {
		return fmt.Sprintf("stamped-%x", id[6:])
	}
	return fmt.Sprintf("%x", req.RequestId)
}

// Write records a write. An update must ask for its record. Any error that is
// not an *api.Error is a lost reply.
func Write(call Call, req *api.WriteRequest, reply *api.WriteReply, err error) *Op {
	op := newOp(call, Kind(strings.ToLower(req.Op.String())), req.Table, err)
	op.Key, op.Fields, op.Remove = Decode(req.Key), Decode(req.Fields), req.Remove
	op.RequestID, op.Retry = RequestID(req), req.Retry
	op.IfVersion, op.IfAbsent = req.IfVersion, req.IfAbsent
	op.Condition, op.Actions, op.Upsert = req.Condition, req.Actions, req.Upsert
	op.ReturnOld, op.ReturnOnFailure = req.ReturnOld, req.ReturnOnFailure
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		op.Old = Decode(refusal.Record)
	}
	if op.Failure == Invalid && Untimely(op.Message) {
		op.Failure = Unavailable // This try wrote nothing, and that is no verdict on the record.
	}
	if err == nil {
		op.Version, op.Token, op.Old = reply.Version, reply.Token, Decode(reply.Old)
		if len(reply.Record) > 0 && op.Kind != KindDelete {
			op.Rows = []Row{{Decode(reply.Record), reply.Version}}
		}
	}
	return op
}

// Untimely reports whether an error's message refuses a try for the time in its request id.
func Untimely(message string) bool { return strings.Contains(message, "the time in the request id") }

// Get records a read by key.
func Get(call Call, req *api.GetRequest, reply *api.GetReply, err error) *Op {
	op := newOp(call, KindGet, req.Table, err)
	op.Key = Decode(req.Key)
	if err == nil {
		op.Rows = []Row{{Decode(reply.Record), reply.Version}}
	}
	return op
}

// Scan records a scan of a whole table, from its first page to its last, as
// one operation. Pages may be nil if it failed.
func Scan(call Call, table string, pages []*api.ScanReply, err error) *Op {
	op := newOp(call, KindScan, table, err)
	if err == nil {
		for _, page := range pages {
			op.Rows = append(op.Rows, rows(page.Records, page.Versions)...)
		}
	}
	return op
}

// IndexScan does the same for an index that has no `each`. Its lag is the greatest of its pages, or unknown if one of them is inexact.
func IndexScan(call Call, table, index string, pages []*api.ScanReply, err error) *Op {
	op := Scan(call, table, pages, err)
	op.Kind, op.Index, op.Search = KindIndexScan, index, &Search{}
	if err == nil && !slices.ContainsFunc(pages, func(p *api.ScanReply) bool { return p.LagMs == nil || p.Inexact }) {
		op.LagMs = new(uint32)
		for _, page := range pages {
			*op.LagMs = max(*op.LagMs, *page.LagMs)
		}
	}
	return op
}

// Query records one page.
func Query(call Call, req *api.QueryRequest, reply *api.QueryReply, err error) *Op {
	op := newOp(call, KindQuery, req.Table, err)
	op.Index = cmp.Or(req.Index, Primary)
	op.Search = &Search{
		Match: Decode(req.Match), Lower: bound(req.Lower), Upper: bound(req.Upper), Descending: req.Descending,
		Limit: int(req.Limit), Cursor: req.Cursor, Filter: req.Where(), Full: req.Full || req.Index == "", Tokens: req.Tokens,
		Inexact: req.Inexact, Count: req.Count, Sum: req.Sum, Consistent: req.Consistent,
	}
	if err == nil {
		op.Rows, op.Cursor, op.LagMs = rows(reply.Records, reply.Versions), reply.Cursor, reply.LagMs
		op.StoppedEarly, op.Count, op.Sums, op.Back = reply.StoppedEarly, reply.Count, reply.Sums, reply.PreviousCursor
	}
	if schema.GoesBack(req.Cursor) { // Such a page must keep the promises of its mirror image, which goes forward.
		op.Search.Descending, op.Cursor, op.Back = !req.Descending, reply.GetPreviousCursor(), reply.GetCursor()
		slices.Reverse(op.Rows)
	}
	return op
}

// CreateTable records, from its first try to its last, the creation of a table whose
// name may be used again. Such a table is not among History.Tables, nor are its indexes
// among History.Indexes. Each creation must be of a new one, and follow the last one's end.
func CreateTable(call Call, t Table, err error) *Op {
	op := newOp(call, KindCreate, t.Name, err)
	op.NewTable = &t
	return op
}

// CreateIndex does the same for an index of such a table.
func CreateIndex(call Call, x Index, err error) *Op {
	op := newOp(call, KindCreate, x.Table, err)
	op.Index, op.NewIndex = x.Name, &x
	return op
}

// Drop records a request to drop an index, or with no index a table. That ends its
// promises, and once it is acknowledged nothing more may come of what was dropped.
func Drop(call Call, table, index string, err error) *Op {
	op := newOp(call, KindDrop, table, err)
	op.Index = index
	return op
}

// Definition describes an index by its definition in the API.
func Definition(table, name string, def *api.IndexDefinition) Index {
	return Index{
		Table: table, Name: name, Partition: def.Partition, Each: def.Each, Sort: def.Sort, Where: Decode(def.Where),
		Include: slices.Concat(def.Include, def.Totals.GetSum()), Unique: def.Unique, CaseInsensitive: def.CaseInsensitive, Local: def.Local,
		KeptSums: def.Totals.GetSum(),
	}
}

// IsWrite reports whether the operation is a put, an update or a delete.
func (op *Op) IsWrite() bool {
	return op.Kind == KindPut || op.Kind == KindUpdate || op.Kind == KindDelete
}

// Answered reports whether the reply said something about the data.
func (op *Op) Answered() bool {
	switch op.Failure {
	case "", Duplicate, ConditionFailed, Invalid, Cancelled:
		return true
	case NotFound:
		return op.Key != nil || op.IfVersion != nil
	}
	return false
}

func newOp(call Call, kind Kind, table string, err error) *Op {
	op := &Op{Call: call, Kind: kind, Table: table}
	var refusal *api.Error
	if errors.As(err, &refusal) {
		op.Failure, op.Message = Failure(strings.ToLower(refusal.Code.String())), refusal.Message
	} else if err != nil {
		op.Failure, op.Message = Unknown, err.Error()
	}
	return op
}

func rows(records [][]byte, versions []api.LSN) []Row {
	out := make([]Row, len(records))
	for i, doc := range records {
		out[i].Record = Decode(doc)
		if i < len(versions) {
			out[i].Version = versions[i]
		}
	}
	return out
}

func bound(b *api.Bound) *Bound {
	if b == nil {
		return nil
	}
	return &Bound{Decode(b.Fields), b.Exclusive}
}
