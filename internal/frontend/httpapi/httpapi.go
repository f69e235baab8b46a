// Package httpapi serves the API as JSON over HTTP, as docs/api.md and
// api/openapi.yaml describe it. It only translates: each request becomes a call
// of the Backend, which routes and retries.
//
// It is strict. A body that could be read in two ways, or has a field that
// would be ignored, is refused with a message that names the fault.
package httpapi

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
)

// Backend carries out requests. Its errors are *api.Error.
type Backend interface {
	// These three give their answer to a function. For a call that is on a loop, they do so in a later step of its task.
	WriteThen(context.Context, *api.WriteRequest, func(*api.WriteReply, error))
	GetThen(context.Context, *api.GetRequest, func(*api.GetReply, error))
	QueryThen(context.Context, *api.QueryRequest, func(*api.QueryReply, error))

	BatchGet(context.Context, *api.BatchGetRequest) (*api.BatchGetReply, error)
	BatchWrite(context.Context, *api.BatchWriteRequest) (*api.BatchWriteReply, error)
	Transact(context.Context, *api.TransactRequest) (*api.TransactReply, error)
	TransactGet(context.Context, *api.TransactGetRequest) (*api.TransactGetReply, error)
	Scan(context.Context, *api.ScanRequest) (*api.ScanReply, error)
	Changes(context.Context, *api.ChangesRequest) (*api.ChangesReply, error)
	// Catalog returns the catalog as it is now, or else an error and the last copy.
	Catalog(context.Context) (*api.Delta, error)
	Alter(context.Context, *api.AlterRequest) (*api.AlterReply, error)
	IndexStatus(context.Context, *api.IndexName) (*api.IndexStatusReply, error)
	SampleIndex(context.Context, *api.CreateIndex) (*api.IndexSample, error)
	Status(context.Context, *api.StatusRequest) (*api.StatusReply, error)
	Top(context.Context, *api.TopRequest) (*api.TopReply, error)
}

type server struct{ backend Backend }

// Routes returns the handlers for all paths under /v1/, by their patterns for a ServeMux. Serve that behind [Guard].
func Routes(backend Backend, t limits.Turns) map[string]http.HandlerFunc {
	s := server{backend}
	const table, index = "/v1/tables/{table}", "/v1/tables/{table}/indexes/{index}"
	routes := map[string]http.HandlerFunc{"/v1/": noSuchPath}
	for path, handler := range map[string]methods{
		table + "/put":    {"POST": stepwise(t, dataTimeout, s.put)},
		table + "/update": {"POST": stepwise(t, dataTimeout, s.update)},
		table + "/delete": {"POST": stepwise(t, dataTimeout, s.delete)},
		table + "/get":    {"POST": stepwise(t, dataTimeout, s.get)},
		table + "/scan":   {"POST": endpoint(t, dataTimeout, s.scan)},
		table + "/query":  {"POST": stepwise(t, dataTimeout, s.query)},
		index + "/scan":   {"POST": endpoint(t, dataTimeout, s.scan)},
		index + "/query":  {"POST": stepwise(t, dataTimeout, s.query)},

		index + "/duplicates": {"POST": endpoint(t, dataTimeout, s.duplicates)},

		table + "/batch_get":   {"POST": endpoint(t, dataTimeout, s.batchGet)},
		table + "/batch_write": {"POST": endpoint(t, dataTimeout, s.batchWrite)},

		"/v1/transact":     {"POST": endpoint(t, dataTimeout, s.transact)},
		"/v1/transact_get": {"POST": endpoint(t, dataTimeout, s.transactGet)},

		"/v1/status": {"GET": endpoint(t, dataTimeout, s.status)},
		"/v1/top":    {"POST": endpoint(t, dataTimeout, s.top)},
		"/v1/tables": {"GET": endpoint(t, dataTimeout, s.listTables)},
		table: {
			"GET":    endpoint(t, dataTimeout, s.getTable),
			"PUT":    endpoint(t, alterTimeout, s.createTable),
			"DELETE": endpoint(t, alterTimeout, s.dropTable),
		},
		table + "/expiry": {"POST": endpoint(t, alterTimeout, s.setExpiry)},
		table + "/labels": {"POST": endpoint(t, alterTimeout, s.setLabels)},
		table + "/changes": {
			"POST":   endpoint(t, dataTimeout, s.changes),
			"PUT":    endpoint(t, alterTimeout, s.keepChanges),
			"DELETE": endpoint(t, alterTimeout, s.dropChanges),
		},
		table + "/indexes": {"GET": endpoint(t, dataTimeout, s.listIndexes)},
		index: {
			"GET":    endpoint(t, dataTimeout, s.getIndex),
			"PUT":    endpoint(t, alterTimeout, s.createIndex),
			"DELETE": endpoint(t, alterTimeout, s.dropIndex),
		},
		table + "/reshard": {"POST": endpoint(t, alterTimeout, s.reshard)},
		index + "/reshard": {"POST": endpoint(t, alterTimeout, s.reshard)},
		index + "/pause":   {"POST": endpoint(t, alterTimeout, s.pauseBuild)},
		index + "/resume":  {"POST": endpoint(t, alterTimeout, s.resumeBuild)},
		index + "/sample":  {"POST": endpoint(t, alterTimeout, s.sampleIndex)},
		index + "/spread":  {"POST": endpoint(t, alterTimeout, s.spread)},
	} {
		routes[path] = handler.ServeHTTP
	}
	return routes
}

// IsQuick reports whether a POST request goes to a handler that is written in steps, and so may run on a loop.
// An escape in its path might take it to any other.
func IsQuick(r *http.Request) bool {
	switch path := r.URL.Path; path[strings.LastIndexByte(path, '/')+1:] {
	case "put", "update", "delete", "get", "query":
		return r.URL.RawPath == "" && strings.HasPrefix(path, "/v1/tables/")
	}
	return false
}

func noSuchPath(w http.ResponseWriter, _ *http.Request) {
	Refuse(w, api.Errorf(api.Error_NOT_FOUND, "no such path: GET /v1/tables lists the tables, and docs/api.md the paths"))
}

// methods dispatches by itself because ServeMux would not refuse in JSON.
type methods map[string]http.HandlerFunc

func (m methods) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if handler := m[r.Method]; handler != nil {
		handler(w, r)
		return
	}
	allowed := strings.Join(slices.Sorted(maps.Keys(m)), ", ")
	w.Header().Set("Allow", allowed)
	send(w, nil, http.StatusMethodNotAllowed, describeError(invalid("this path takes only %s", allowed)))
}
