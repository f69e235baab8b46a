package dynamo

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// updating works out each update of its one item, as a shard would.
type updating struct{ *fake }

func (u updating) Write(_ context.Context, w *api.WriteRequest) (*api.WriteReply, error) {
	after, err := new(expr.Evaluator).Update(u.item, w)
	return &api.WriteReply{Old: u.item, Record: after}, err
}

func (u updating) WriteThen(ctx context.Context, w *api.WriteRequest, then func(*api.WriteReply, error)) {
	then(u.Write(ctx, w))
}

func replyOf(t *testing.T, backend Backend, operation, request string) string {
	w := httptest.NewRecorder()
	Serve(t.Context(), backend, nil, w, newCall(t.Context(), operation), []byte(request), func() {})
	return w.Body.String()
}

func TestAMapNeverComesBackAsASet(t *testing.T) {
	const list, set = `,"ExpressionAttributeValues":{":v":{"L":[{"S":"x"}]}}`, `,"ExpressionAttributeValues":{":v":{"SS":["x"]}}`
	const refused, asMap = "ValidationException", `"m":{"M":{"$set":{"L":[{"S":"x"}]}}}`
	for _, c := range []struct{ m, operation, rest, want string }{
		{`{}`, "UpdateItem", `"UpdateExpression":"SET m.#s = :v"` + list, refused},
		{`[{}]`, "UpdateItem", `"UpdateExpression":"SET m[0].#s = :v"` + list, refused},
		{`{"$set":["x",1]}`, "UpdateItem", `"UpdateExpression":"REMOVE m.#s[1]"`, refused},
		{`{"$set":["x"],"o":1}`, "UpdateItem", `"UpdateExpression":"REMOVE m.o, #s"`, refused},
		{`{"$set":[]}`, "UpdateItem", `"UpdateExpression":"ADD m :v REMOVE #s"` + set, refused},
		{`{"$set":[]}`, "UpdateItem", `"UpdateExpression":"DELETE m :v REMOVE #s"` + set, refused},
		{`{"o":1}`, "UpdateItem", `"ReturnValues":"UPDATED_NEW","UpdateExpression":"SET m.#s = :v"` + list, asMap},
		{`{"$set":["x"],"o":1}`, "GetItem", `"ProjectionExpression":"m.#s"`, asMap},
	} {
		backend := updating{newFake(t)}
		backend.item, _ = record.FromJSON([]byte(`{"pk":"a","sk":1,"m":` + c.m + `}`))
		const head = `{"TableName":"orders","Key":{"pk":{"S":"a"},"sk":{"N":"1"}},"ExpressionAttributeNames":{"#s":"$set"},`
		if got := replyOf(t, backend, c.operation, head+c.rest+"}"); !strings.Contains(got, c.want) {
			t.Errorf("%s on %s: got %s", c.rest, c.m, got)
		}
	}
}
