package httpapi

import (
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
	"github.com/ledgerline/ledgerline/record"
)

const usualReplyBytes = 16 << 10

var statuses = map[api.Error_Code]int{
	api.Error_INVALID:          http.StatusBadRequest,
	api.Error_UNAUTHENTICATED:  http.StatusUnauthorized,
	api.Error_FORBIDDEN:        http.StatusForbidden,
	api.Error_NOT_FOUND:        http.StatusNotFound,
	api.Error_DUPLICATE:        http.StatusConflict,
	api.Error_CONDITION_FAILED: http.StatusConflict,
	api.Error_CURSOR_EXPIRED:   http.StatusGone,
	api.Error_OVERLOADED:       http.StatusTooManyRequests,
	api.Error_NOT_CURRENT:      http.StatusServiceUnavailable,
	api.Error_INDEX_NOT_READY:  http.StatusServiceUnavailable,
	api.Error_UNAVAILABLE:      http.StatusServiceUnavailable,
	api.Error_OUTCOME_UNKNOWN:  http.StatusGatewayTimeout,
}

type errorReply struct {
	Error errorDetail `json:"error"`
}

type errorDetail struct {
	Code          string        `json:"code"`
	Reason        string        `json:"reason,omitzero"`
	Message       string        `json:"message"`
	RetryAfterMS  uint32        `json:"retry_after_ms,omitzero"`
	LagMS         *uint32       `json:"lag_ms,omitzero"`
	ClusterTimeMS int64         `json:"cluster_time_ms,omitzero"`
	Record        record.Doc    `json:"record,omitzero"`
	Version       api.LSN       `json:"version,omitzero"`
	Cut           bool          `json:"cut,omitzero"`
	Index         string        `json:"index,omitzero"`
	Item          *uint32       `json:"item,omitzero"`
	Others        []errorDetail `json:"others,omitzero"`
}

func describeError(e *api.Error) errorReply {
	detail := errorDetail{Code: e.Code.Name(), Message: e.Message, RetryAfterMS: e.RetryAfterMs, LagMS: e.LagMs, ClusterTimeMS: e.ClusterTimeMs, Version: e.Version}
	if e.Reason != api.Error_OTHER {
		detail.Reason = strings.ToLower(e.Reason.String())
	}
	if len(e.Record) > 0 {
		detail.Record = e.Record
	}
	detail.Item, detail.Index, detail.Cut = e.Item, e.Index, e.Cut
	for _, other := range e.Others {
		detail.Others = append(detail.Others, describeError(other).Error)
	}
	return errorReply{detail}
}

// Refuse answers with an error in the API's form.
func Refuse(w http.ResponseWriter, err error) { refuse(w, nil, err) }

func refuse(w http.ResponseWriter, large limits.Turns, err error) {
	e := public(err, api.Error_UNAVAILABLE)
	if e.RetryAfterMs > 0 {
		w.Header().Set("Retry-After", strconv.Itoa((int(e.RetryAfterMs)+999)/1000))
	}
	send(w, large, statuses[e.Code], failure{e})
}

// failure is an error as a reply. It may be large, since it can have the record that failed a condition.
type failure struct{ cause *api.Error }

func (f failure) size() int { return f.cause.SizeVT() }

func (f failure) appendJSON(dst []byte) []byte { return appendError(dst, f.cause) }

// public gives a code of the HTTP contract to an error that has none.
func public(err error, otherwise api.Error_Code) *api.Error {
	if e, ok := errors.AsType[*api.Error](err); ok && statuses[e.Code] != 0 {
		return e
	}
	return api.Errorf(otherwise, "%v", err)
}

// An appender writes itself as JSON. The replies to reads and writes of records do,
// since reflection and validation took three times as long as their records.
type appender interface {
	appendJSON(dst []byte) []byte
	// size is that of its records.
	size() int
}

var _ = []appender{writeReply{}, row{}, page{}, batchGetReply{}, batchWriteReply{}, transactReply{}}

// All replies share these header values.
var jsonType, noSniffing = []string{"application/json"}, []string{"nosniff"}

func send(w http.ResponseWriter, large limits.Turns, status int, reply any) {
	buffer := bufpool.Pool.Get(usualReplyBytes)
	defer bufpool.Pool.Put(buffer)
	var body []byte
	var err error
	if a, ok := reply.(appender); ok {
		large.Do(a.size(), func() { body = a.appendJSON((*buffer)[:0]) })
	} else if body, err = json.Marshal(reply, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)); err != nil { // A message may quote bad bytes.
		// The caller sees a lost reply, which claims nothing about a write.
		panic(http.ErrAbortHandler)
	}
	body = append(body, '\n')
	header := w.Header()
	header["Content-Type"], header["X-Content-Type-Options"] = jsonType, noSniffing
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	w.WriteHeader(status)
	_, _ = w.Write(body)
}
