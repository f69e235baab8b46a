package load

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// item is a record in DynamoDB's protocol.
type item map[string]map[string]string

func itemOf(fields object) item {
	it := item{}
	for name, value := range fields {
		kind := "N"
		if _, isText := value.(string); isText {
			kind = "S"
		}
		it[name] = map[string]string{kind: fmt.Sprint(value)}
	}
	return it
}

func (it item) record() (r history.Record, err error) {
	plain := object{}
	for name, value := range it {
		plain[name] = value["S"]
		if number, isNumber := value["N"]; isNumber {
			plain[name] = json.Number(number)
		}
	}
	data, err := json.Marshal(plain)
	if err != nil || json.Unmarshal(data, &r) != nil {
		return r, &refusal{Code: "malformed", Message: fmt.Sprint(it)}
	}
	return r, nil
}

// dynamoCall makes one try, with the headers of an SDK. A node without TLS takes any signature.
func (t *Table) dynamoCall(ctx context.Context, operation, id string, try int, body object, reply any) error {
	now := time.Now().UTC().Format("20060102T150405Z")
	body["TableName"] = t.Name
	return t.exchange(ctx, http.MethodPost, "/", http.Header{
		"Content-Type":          {"application/x-amz-json-1.0"},
		"X-Amz-Target":          {"DynamoDB_20120810." + operation},
		"X-Amz-Date":            {now},
		"Amz-Sdk-Invocation-Id": {id},
		"Amz-Sdk-Request":       {fmt.Sprint("attempt=", try)},
		"Authorization": {"AWS4-HMAC-SHA256 Credential=any/" + now[:8] +
			"/us-east-1/dynamodb/aws4_request, SignedHeaders=host;x-amz-date, Signature=00"},
	}, body, reply)
}

// dynamoWrite tries a Put or an Add, and returns the record that it has replaced.
func (t *Table) dynamoWrite(ctx context.Context, w *write) (history.Record, error) {
	operation, body, values := "PutItem", object{"ReturnValues": "ALL_OLD"}, object{}
	if w.Op == history.Put {
		body["Item"] = itemOf(fields(w.Args))
	} else {
		operation, values = "UpdateItem", object{":stamp": w.Args.Stamp, ":n": w.Args.N}
		body["Key"] = itemOf(object{"owner": w.Args.Owner, "id": w.Args.ID})
		body["UpdateExpression"] = "SET stamp = :stamp ADD n :n"
	}
	if w.Below != 0 {
		body["ConditionExpression"], values[":below"] = "n < :below", w.Below
	}
	if len(values) > 0 {
		body["ExpressionAttributeValues"] = itemOf(values)
	}
	// A caller that hangs up early leaves its try to race with the next.
	ctx, cancel := context.WithTimeout(ctx, pick(3*time.Millisecond, time.Second, 6*time.Second, 6*time.Second))
	defer cancel()
	var reply struct{ Attributes item }
	if err := t.dynamoCall(ctx, operation, w.id, w.Tries, body, &reply); err != nil {
		return history.Record{}, err
	}
	return reply.Attributes.record()
}

// dynamoPages reads a Scan of the whole table, a Partition or a Local index to its end.
func (t *Table) dynamoPages(ctx context.Context, r *history.Read) error {
	operation, body := "Scan", object{"Limit": 90}
	if r.Kind != history.Scan {
		operation, body = "Query", object{
			"Limit": pick(3, 100), "KeyConditionExpression": "#o = :o",
			"ExpressionAttributeNames":  object{"#o": "owner"},
			"ExpressionAttributeValues": itemOf(object{":o": r.Scope.Owner}),
		}
	}
	if r.Kind == history.Local {
		body["IndexName"] = "by_n"
	}
	for {
		var page struct {
			Items            []item
			LastEvaluatedKey item
		}
		err := persist(ctx, func() error { return t.dynamoCall(ctx, operation, newID(), 1, body, &page) })
		if err != nil {
			return err
		}
		r.Pages++
		for _, it := range page.Items {
			row, err := it.record()
			if err != nil {
				return err
			}
			r.Rows = append(r.Rows, row)
		}
		if page.LastEvaluatedKey == nil {
			return nil
		}
		body["ExclusiveStartKey"] = page.LastEvaluatedKey
	}
}
