package frontend

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	document "github.com/ledgerline/ledgerline/record"
)

func callDynamo(t *testing.T, address, operation, body string) (string, error) {
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address, strings.NewReader(body))
	must(t, err)
	req.Header.Set("X-Amz-Target", "DynamoDB_20120810."+operation)
	req.Close = true
	reply, err := http.DefaultClient.Do(req)
	if err != nil {
		return "", err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	return string(text), err
}

// Each body fits the room several times over, and what is made of it does not.
func TestTreesAreCharged(t *testing.T) {
	s, addresses := listenAndServe(t)
	s.Attach(Backend{Host: &heldHost{}}) // It has no gateway, so a call that got through would panic.
	leaveRoom(s, 192<<10)
	write := `{"key":{"id":1},"condition":{"field":"a","op":"in","value":[` + strings.Repeat("1,", 1900) + `1]}}`
	for op, body := range map[string]string{"delete": write, "batch_write": `{"writes":[{"delete":` + write + `}]}`} {
		if reply := serveHTTP(t, s, http.MethodPost, "/v1/tables/t/"+op, body); reply.Code != http.StatusTooManyRequests {
			t.Errorf("%s: got %d %.200s", op, reply.Code, reply.Body)
		}
	}
	for _, parameter := range []string{
		`"FilterExpression":"` + strings.Repeat("a.b.c<d.e.f OR ", 140) + `a<b"`,
		`"AttributesToGet":[` + strings.Repeat(`"",`, 3000) + `""]`,
	} {
		reply, err := callDynamo(t, addresses[1], "Scan", `{"TableName":"shop",`+parameter+`}`)
		if !strings.Contains(reply, "ThrottlingException") {
			t.Errorf("%.20s: got %.200s, %v", parameter, reply, err)
		}
	}
}

func TestAPanicInABatchEndsOnlyItsCall(t *testing.T) {
	defer contain.On.Store(contain.On.Swap(true))
	s, addresses := listenAndServe(t)
	s.Attach(Backend{Host: &heldHost{}}) // With no gateway, every call panics.
	for op, c := range map[string]struct{ body, want string }{
		"batch_get":   {`{"keys":[{"id":1}]}`, `"unavailable"`},
		"batch_write": {`{"writes":[{"put":{"record":{"id":1}}}]}`, `"outcome_unknown"`},
	} {
		reply := serveHTTP(t, s, http.MethodPost, "/v1/tables/t/"+op, c.body)
		if reply.Code != http.StatusOK || !strings.Contains(reply.Body.String(), c.want) {
			t.Errorf("%s: got %d %s", op, reply.Code, reply.Body)
		}
	}
	if reply, err := callDynamo(t, addresses[1], "Scan", `{"TableName":"shop"}`); err == nil {
		t.Errorf("DynamoDB's protocol: got %s", reply)
	}
	awaitNothingHeld(t, s)
}

func TestAFullBatchOfConditionalIncrementsFitsTheLimitOnFields(t *testing.T) {
	one, path := document.Int(1), expr.ParsePath("views")
	write := &api.WriteRequest{
		Table: "t", Op: api.WriteRequest_UPDATE, Key: []byte("key"), RequestId: []byte("id"), Upsert: true,
		Actions: []*api.Action{expr.Add(path, one)}, Condition: expr.Test(api.Condition_EXISTS, expr.At(path)),
	}
	batch := &api.BatchWriteRequest{Writes: slices.Repeat([]*api.WriteRequest{write}, api.MaxBatch)}
	data, err := batch.MarshalVT()
	must(t, err)
	if _, refusal := limits.CountFields(data, batch.ProtoReflect().Descriptor()); refusal != nil {
		t.Error(refusal)
	}
}
