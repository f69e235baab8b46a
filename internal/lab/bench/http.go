package bench

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
	"github.com/ledgerline/ledgerline/record"
)

// httpCluster sends Quillmart's writes and queries by HTTP, each to a ready node drawn at random, as a load balancer would.
// It translates only what Quillmart asks for, and does not retry. The other calls go to the embedded Cluster.
type httpCluster struct {
	quillmart.Cluster
	// Lookups have connections of their own, or a slow disk would have them wait in the generator behind writes.
	lookups, writes httpPools
}

// newHTTPClusters returns one for each loop, or else one in all.
// Each request that is under way needs a connection, so the clients share theirs.
func (c *Cluster) newHTTPClusters(secure *tls.Config) (webs []httpCluster) {
	if c.HTTP || c.DynamoDB {
		c.balancer = newBalancer(c.web, c.urls)
	}
	web := httpCluster{lookups: httpPools{balancer: c.balancer}, writes: httpPools{balancer: c.balancer}}
	web.lookups.shared, web.writes.shared = c.newHTTPPools(secure, nil), c.newHTTPPools(secure, nil)
	for _, loop := range c.loops {
		web.lookups.ofLoop, web.writes.ofLoop = c.newHTTPPools(secure, loop.web), c.newHTTPPools(secure, loop.web)
		webs = append(webs, web)
	}
	if len(webs) == 0 {
		return []httpCluster{web}
	}
	return webs
}

// usualBodyBytes holds a request's JSON, but for the fields of a record.
const usualBodyBytes = 128

func (c httpCluster) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	op, body := "/put", make([]byte, 0, usualBodyBytes+len(req.Fields))
	if req.Op == api.WriteRequest_UPDATE {
		op, body = "/update", append(record.Doc(req.Key).AppendJSON(append(body, `{"key":`...)), `,"set":`...)
	} else {
		body = append(body, `{"record":`...)
	}
	body = append(record.Doc(req.Fields).AppendJSON(body), '}')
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
	body := record.Doc(req.Match).AppendJSON(append(make([]byte, 0, usualBodyBytes), `{"match":`...))
	if req.Descending {
		body = append(body, `,"order":"desc"`...)
	}
	if req.Limit != 0 {
		body = strconv.AppendUint(append(body, `,"limit":`...), uint64(req.Limit), 10)
	}
	if req.Upper != nil {
		body = append(record.Doc(req.Upper.Fields).AppendJSON(append(body, `,"range":{"lte":`...)), '}')
	}
	if len(req.Tokens) > 0 {
		tokens, _ := json.Marshal(req.Tokens) // They are base64.
		body = append(append(body, `,"tokens":`...), tokens...)
	}
	body = append(body, '}')
	var page struct {
		Rows []struct {
			Record record.Doc `json:"record"`
		} `json:"rows"`
		LagMS *uint32 `json:"lag_ms"`
	}
	if err := c.lookups.postJSON(ctx, req.Table+"/indexes/"+req.Index+"/query", body, &page); err != nil {
		return nil, err
	}
	reply := &api.QueryReply{LagMs: page.LagMS, Records: make([][]byte, 0, len(page.Rows))}
	for _, row := range page.Rows {
		reply.Records = append(reply.Records, row.Record)
	}
	return reply, nil
}

func (pools httpPools) postJSON(ctx context.Context, path string, body []byte, reply any) error {
	return pools.post(ctx, "/v1/tables/"+path, "Content-Type: application/json\r\n", body,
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
