package bench

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/record"
)

// dynamoCluster is httpCluster in DynamoDB's protocol, with the same tables. It sends what an
// SDK would, but for a signature, which only a node with TLS would check.
type dynamoCluster struct{ httpCluster }

var codesByException = map[string]api.Error_Code{
	"ConditionalCheckFailedException": api.Error_DUPLICATE, "ThrottlingException": api.Error_OVERLOADED, "IndexNotCurrentException": api.Error_NOT_CURRENT,
	"ServiceUnavailable": api.Error_UNAVAILABLE, "InternalServerError": api.Error_OUTCOME_UNKNOWN, "ValidationException": api.Error_INVALID,
}

// placeholders collects the names and values of an expression.
type placeholders struct {
	names  map[string]string
	values record.Doc
}

// terms returns a comparison for each field.
func (p *placeholders) terms(fields record.Doc, operator string) (terms []string) {
	for name, v := range fields.All() {
		holder := strconv.Itoa(len(p.names))
		p.names["#"+holder], p.values = string(name), p.values.With(":"+holder, v)
		terms = append(terms, "#"+holder+operator+":"+holder)
	}
	return terms
}

// end closes a request's body.
func (p *placeholders) end(body []byte) []byte {
	names, _ := json.Marshal(p.names) // They are UTF-8.
	body = append(append(body, `,"ExpressionAttributeNames":`...), names...)
	return append(attribute.AppendItem(append(body, `,"ExpressionAttributeValues":`...), p.values), '}')
}

func (c dynamoCluster) Write(ctx context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	op, body := "PutItem", fmt.Appendf(nil, `{"TableName":%q,`, req.Table)
	if req.Op == api.WriteRequest_UPDATE {
		// UpdateItem would otherwise make a record that is absent.
		p := placeholders{names: map[string]string{}}
		body = fmt.Appendf(body, `"ConditionExpression":"attribute_exists(id)","UpdateExpression":"SET %s","Key":`, strings.Join(p.terms(req.Fields, " = "), ", "))
		op, body = "UpdateItem", p.end(attribute.AppendItem(body, req.Key))
	} else {
		body = append(attribute.AppendItem(append(body, `"Item":`...), req.Fields), '}')
	}
	header, err := c.writes.postDynamo(ctx, op, body, nil, &struct{}{})
	if err != nil {
		return nil, err
	}
	return &api.WriteReply{Token: header.Get("Ledgerline-Token")}, nil
}

func (c dynamoCluster) Query(ctx context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	p := placeholders{names: map[string]string{}}
	terms := append(p.terms(req.Match, " = "), p.terms(req.Upper.GetFields(), " <= ")...)
	body := fmt.Appendf(nil, `{"TableName":%q,"IndexName":%q,"ScanIndexForward":%t,"KeyConditionExpression":%q`, req.Table, req.Index, !req.Descending, strings.Join(terms, " AND "))
	if req.Limit != 0 {
		body = fmt.Appendf(body, `,"Limit":%d`, req.Limit)
	}
	var page struct{ Items []attribute.Item }
	header, err := c.lookups.postDynamo(ctx, "Query", p.end(body), req.Tokens, &page)
	if err != nil {
		return nil, err
	}
	reply := &api.QueryReply{}
	if lag, err := strconv.ParseUint(header.Get("Ledgerline-Lag-Ms"), 10, 32); err == nil {
		reply.LagMs = new(uint32(lag))
	}
	for _, item := range page.Items {
		reply.Records = append(reply.Records, item.Doc)
	}
	return reply, nil
}

func (pools httpPools) postDynamo(
	ctx context.Context, op string, body []byte, tokens []string, reply any,
) (http.Header, error) {
	lines := "X-Amz-Target: DynamoDB_20120810." + op + "\r\nContent-Type: application/x-amz-json-1.0\r\n" +
		"Amz-Sdk-Invocation-Id: " + uuid.NewString() + "\r\nAmz-Sdk-Request: attempt=1; max=1\r\n" +
		"X-Amz-Date: " + time.Now().UTC().Format("20060102T150405Z") + "\r\n"
	for _, token := range tokens {
		lines += "Ledgerline-Token: " + token + "\r\n"
	}
	var header http.Header
	err := pools.post(ctx, "/", lines, body, func(resp *http.Response, text []byte) error {
		header = resp.Header
		return decodeDynamoReply(resp, text, reply)
	})
	return header, err
}

func decodeDynamoReply(resp *http.Response, text []byte, reply any) error {
	if resp.StatusCode == http.StatusOK {
		return json.Unmarshal(text, reply)
	}
	var refusal struct {
		Type    string `json:"__type"`
		Message string `json:"message"`
	}
	if err := json.Unmarshal(text, &refusal); err != nil {
		return fmt.Errorf("%s: %w", resp.Status, err)
	}
	_, exception, _ := strings.Cut(refusal.Type, "#")
	if refusal.Message == "The conditional request failed" { // It names no index, so it is an update's own.
		return api.Errorf(api.Error_NOT_FOUND, "there is no such record")
	}
	return api.Errorf(codesByException[exception], "%s", refusal.Message)
}
