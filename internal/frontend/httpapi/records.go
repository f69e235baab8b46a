package httpapi

import (
	"context"
	"encoding/base64"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// write is what the bodies of all writes share.
type write struct {
	common
	RequestID string   `json:"request_id"`
	Retry     bool     `json:"retry"`
	IfVersion *api.LSN `json:"if_version"`
	IfAbsent  bool     `json:"if_absent"`
}

type putBody struct {
	write
	Record record.Doc `json:"record"`
}

type updateBody struct {
	write
	Key    record.Doc `json:"key"`
	Set    record.Doc `json:"set"`
	Remove []string   `json:"remove"`
}

type deleteBody struct {
	write
	Key record.Doc `json:"key"`
}

type writeReply struct {
	version api.LSN
	token   string
	record  record.Doc
}

func (r writeReply) size() int { return len(r.record) }

func (r writeReply) appendJSON(dst []byte) []byte {
	dst = strconv.AppendUint(append(dst, `{"version":`...), uint64(r.version), 10)
	dst, _ = jsontext.AppendQuote(append(dst, `,"token":`...), r.token) // It fails only for invalid UTF-8.
	if r.record != nil {
		dst = r.record.AppendJSON(append(dst, `,"record":`...))
	}
	return append(dst, '}')
}

func (s server) put(ctx context.Context, t target, b putBody) (writeReply, error) {
	if b.Record == nil {
		return writeReply{}, missing("record")
	}
	return s.write(ctx, t, b.write, &api.WriteRequest{Op: api.WriteRequest_PUT, Fields: b.Record})
}

func (s server) update(ctx context.Context, t target, b updateBody) (writeReply, error) {
	return s.write(ctx, t, b.write, &api.WriteRequest{
		Op: api.WriteRequest_UPDATE, Key: b.Key, Fields: b.Set, Remove: b.Remove, ReturnRecord: true,
	})
}

func (s server) delete(ctx context.Context, t target, b deleteBody) (writeReply, error) {
	return s.write(ctx, t, b.write, &api.WriteRequest{Op: api.WriteRequest_DELETE, Key: b.Key})
}

func (s server) write(ctx context.Context, t target, b write, req *api.WriteRequest) (writeReply, error) {
	// The backend would make up an id, and the retry would be a second write.
	if b.Retry && b.RequestID == "" {
		return writeReply{}, invalid("retry needs the request_id of the earlier try")
	}
	req.Table, req.RequestId, req.Retry = t.table, []byte(b.RequestID), b.Retry
	req.IfVersion, req.IfAbsent = b.IfVersion, b.IfAbsent
	reply, err := s.backend.Write(ctx, req)
	if err != nil {
		return writeReply{}, public(err, api.Error_OUTCOME_UNKNOWN)
	}
	return writeReply{reply.Version, reply.Token, reply.Record}, nil
}

type getBody struct {
	common
	Key record.Doc `json:"key"`
}

// row has a version only if its record is whole.
type row struct {
	record  record.Doc
	version api.LSN
}

func (r row) size() int { return len(r.record) }

func (r row) appendJSON(dst []byte) []byte {
	dst = r.record.AppendJSON(append(dst, `{"record":`...))
	if r.version != 0 {
		dst = strconv.AppendUint(append(dst, `,"version":`...), uint64(r.version), 10)
	}
	return append(dst, '}')
}

func (s server) get(ctx context.Context, t target, b getBody) (row, error) {
	reply, err := s.backend.Get(ctx, &api.GetRequest{Table: t.table, Key: b.Key})
	return row{reply.GetRecord(), reply.GetVersion()}, err
}

type scanBody struct {
	common
	Limit  uint32 `json:"limit"`
	Cursor string `json:"cursor"`
}

type page struct {
	records      [][]byte
	versions     []api.LSN
	cursor       string
	stoppedEarly bool
}

func (p page) size() (bytes int) {
	for _, doc := range p.records {
		bytes += len(doc)
	}
	return bytes
}

func (p page) appendJSON(dst []byte) []byte { return append(p.appendFields(append(dst, '{')), '}') }

func (p page) appendFields(dst []byte) []byte {
	dst = append(dst, `"rows":[`...)
	for i, doc := range p.records {
		r := row{record: doc}
		if i < len(p.versions) {
			r.version = p.versions[i]
		}
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = r.appendJSON(dst)
	}
	dst = append(dst, ']')
	if p.cursor != "" {
		dst = strconv.AppendQuote(append(dst, `,"cursor":`...), p.cursor) // It is base64.
	}
	if p.stoppedEarly {
		dst = append(dst, `,"stopped_early":true`...)
	}
	return dst
}

func (s server) scan(ctx context.Context, t target, b scanBody) (page, error) {
	cursor, err := base64.RawURLEncoding.Strict().DecodeString(b.Cursor)
	if err != nil {
		return page{}, invalid("the cursor is damaged: pass it on exactly as the last page returned it")
	}
	reply, err := s.backend.Scan(ctx, &api.ScanRequest{Table: t.table, Limit: b.Limit, Cursor: cursor})
	return page{reply.GetRecords(), reply.GetVersions(), base64.RawURLEncoding.EncodeToString(reply.GetCursor()), reply.GetStoppedEarly()}, err
}

func missing(field string) error { return invalid("field %q is missing", field) }
