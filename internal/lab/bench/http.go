package bench

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
	"github.com/ledgerline/ledgerline/record"
)

// httpCluster sends Quillmart's writes and queries by HTTP, each to a node drawn at random, as a load balancer would.
// It translates only what Quillmart asks for, and does not retry. The other calls go to the embedded Cluster.
type httpCluster struct {
	quillmart.Cluster
	// Lookups have connections of their own, or a slow disk would have them wait in the generator behind writes.
	lookups, writes httpPools
}

func (c httpCluster) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	op, body := "/put", map[string]record.Doc{"record": req.Fields}
	if req.Op == api.WriteRequest_UPDATE {
		op, body = "/update", map[string]record.Doc{"key": req.Key, "set": req.Fields}
	}
	var reply struct {
		Version api.LSN `json:"version"`
		Token   string  `json:"token"`
	}
	if err := c.writes.postJSON(ctx, req.Table+op, body, &reply); err != nil {
		return nil, err
	}
	return &api.WriteReply{Version: reply.Version, Token: reply.Token}, nil
}

func (c httpCluster) Query(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	body := map[string]any{"match": record.Doc(req.Match)}
	if req.Descending {
		body["order"] = "desc"
	}
	if req.Limit != 0 {
		body["limit"] = req.Limit
	}
	if req.Upper != nil {
		body["range"] = map[string]record.Doc{"lte": req.Upper.Fields}
	}
	if len(req.Tokens) > 0 {
		body["tokens"] = req.Tokens
	}
	var page struct {
		Rows []struct {
			Record record.Doc `json:"record"`
		} `json:"rows"`
		LagMS *uint32 `json:"lag_ms"`
	}
	if err := c.lookups.postJSON(ctx, req.Table+"/indexes/"+req.Index+"/query", body, &page); err != nil {
		return nil, err
	}
	reply := &api.QueryReply{LagMs: page.LagMS}
	for _, row := range page.Rows {
		reply.Records = append(reply.Records, row.Record)
	}
	return reply, nil
}

func (pools httpPools) postJSON(ctx context.Context, path string, body, reply any) error {
	text, err := json.Marshal(body)
	if err != nil {
		return err
	}
	return pools.post(ctx, "/v1/tables/"+path, "Content-Type: application/json\r\n", text,
		func(resp *http.Response, text []byte) error { return decodeReply(resp, text, reply) })
}

func decodeReply(resp *http.Response, text []byte, reply any) error {
	if resp.StatusCode == http.StatusOK {
		return json.Unmarshal(text, reply)
	}
	var refusal struct {
		Error struct {
			Code    string `json:"code"`
			Message string `json:"message"`
		} `json:"error"`
	}
	if err := json.Unmarshal(text, &refusal); err != nil {
		return fmt.Errorf("%s: %w", resp.Status, err)
	}
	return api.Errorf(api.Error_Code(api.Error_Code_value[strings.ToUpper(refusal.Error.Code)]), "%s", refusal.Error.Message)
}
