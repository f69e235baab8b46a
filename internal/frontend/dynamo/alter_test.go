package dynamo

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/ledgerline/ledgerline/api"
)

// contested has a catalog that checks a change's table, and notes the changes that pass.
type contested struct {
	*fake
	// meanwhile, unless nil, changes the table once, just before the catalog gets a request.
	meanwhile func(*api.Table)
	made      []*api.AlterRequest
}

func newContested(t *testing.T, meanwhile func(*api.Table)) *contested {
	f := newFake(t)
	f.table.Id, f.table.Version = 1, 1
	return &contested{fake: f, meanwhile: meanwhile}
}

func (f *contested) Alter(_ context.Context, req *api.AlterRequest) (*api.AlterReply, error) {
	if f.meanwhile != nil {
		f.table = f.table.CloneVT()
		f.table.Version++
		f.meanwhile(f.table)
		f.meanwhile = nil
	}
	switch {
	case req.IfTable != 0 && req.IfTable != f.table.Id:
		return nil, api.Errorf(api.Error_NOT_FOUND, "it is gone").Because(api.Error_NO_TABLE)
	case req.IfTableVersion != 0 && req.IfTableVersion != f.table.Version:
		return nil, api.Errorf(api.Error_CONDITION_FAILED, "it has changed").Because(api.Error_TABLE_CHANGED)
	}
	f.made = append(f.made, req)
	return &api.AlterReply{}, nil
}

// try sends one try of a call that always has the same invocation id.
func (f *contested) try(t *testing.T, attempt int, operation, members string) (reply string) {
	r, w := newCall(t.Context(), operation), httptest.NewRecorder()
	r.Header.Set(invocationHeader, uuid.UUID{1}.String())
	r.Header.Set("X-Amz-Date", time.Now().UTC().Format("20060102T150405Z"))
	r.Header.Set("Amz-Sdk-Request", fmt.Sprint("attempt=", attempt))
	Serve(t.Context(), f, nil, w, r, []byte(`{"TableName":"orders"`+members+`}`), func() {})
	return w.Body.String()
}

func protect(t *api.Table) { t.Labels = []*api.Label{{Name: protectionLabel, Value: "true"}} }

func TestATableIsDeletedOnlyAsItWasChecked(t *testing.T) {
	for want, meanwhile := range map[string]func(*api.Table){
		"protected against deletion": protect,
		"ResourceNotFoundException":  func(t *api.Table) { t.Id++ },
		"DELETING":                   func(*api.Table) {},
	} {
		f := newContested(t, meanwhile)
		if reply := f.try(t, 1, "DeleteTable", ""); !strings.Contains(reply, want) || (f.made != nil) != (want == "DELETING") {
			t.Errorf("it made %v and got %.200s, want %s", f.made, reply, want)
		}
	}
}

func TestARetryThatIsRefusedForProtectionUsesUpItsID(t *testing.T) {
	f := newContested(t, nil)
	protect(f.table)
	f.try(t, 2, "DeleteTable", "")
	f.table.Labels = nil
	f.try(t, 1, "DeleteTable", "")
	if len(f.made) != 2 || f.made[0].GetDropTable() != "" || f.made[0].RequestId != f.made[1].RequestId {
		t.Errorf("the catalog got %v", f.made)
	}
}

func TestARetryIsNotRefusedForWhatItsFirstTryHasDone(t *testing.T) {
	const protection = `,"DeletionProtectionEnabled":true,"AttributeDefinitions":[{"AttributeName":"tag","AttributeType":"S"}]`
	const create = `{"IndexName":"global","KeySchema":[{"AttributeName":"tag","KeyType":"HASH"}],"Projection":{"ProjectionType":"KEYS_ONLY"}}`
	for _, c := range []struct {
		operation, members string
		changes            int
	}{
		{"UpdateTable", protection + `,"GlobalSecondaryIndexUpdates":[{"Create":` + create + `}]`, 2},
		{"UpdateTable", protection + `,"GlobalSecondaryIndexUpdates":[{"Delete":{"IndexName":"gone"}}]`, 2},
		{"UpdateTimeToLive", `,"TimeToLiveSpecification":{"AttributeName":"at","Enabled":true}`, 1},
	} {
		f := newContested(t, nil)
		f.table.Expires = "at"
		if reply := f.try(t, 2, c.operation, c.members); len(f.made) != c.changes {
			t.Errorf("%s made %v, and got %s", c.members, f.made, reply)
		}
	}
}

func TestATableIsCreatingUntilItsFirstIndexesAreReady(t *testing.T) {
	for withTable, want := range map[bool]string{true: "CREATING", false: "ACTIVE"} {
		f := newFake(t)
		f.table.Indexes[0].State, f.table.Indexes[0].WithTable = api.Index_BUILDING, withTable
		if _, reply := f.call("DescribeTable", `{"TableName":"orders"}`); !strings.Contains(reply, `"TableStatus":"`+want) {
			t.Errorf("it is not %s: %.100s", want, reply)
		}
	}
}

// The fake keeps no label, so to the call it looks as if a rival had replaced its own.
func TestNoFeedIsSwitchedOnUnderAnotherCallersStream(t *testing.T) {
	f := newContested(t, nil)
	reply := f.try(t, 1, "UpdateTable", `,"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"KEYS_ONLY"}`)
	if len(f.made) != 1 || !strings.Contains(reply, "ResourceInUseException") {
		t.Errorf("it made %v, and got %.200s", f.made, reply)
	}
}

// unindexing refuses every transaction, as a shard does with an item that fits no index.
type unindexing struct{ *fake }

func (unindexing) Transact(context.Context, *api.TransactRequest) (*api.TransactReply, error) {
	return nil, api.Errorf(api.Error_INVALID, "it cannot be indexed").OfPart(0)
}

func TestOnlyAShardRefusesARepeatedWriteForAnIndex(t *testing.T) {
	const item = `,"Item":{"pk":{"S":"a"},"sk":{"N":"1"},"tag":{"NULL":true}}`
	const transaction = `,"ClientRequestToken":"t","TransactItems":[{"Put":{"TableName":"orders"` + item + `}}]`
	const mismatch = "Type mismatch for Index Key"
	f := newContested(t, nil)
	f.table.LocalIndexes = nil
	for operation, members := range map[string]string{
		"PutItem":            item,
		"BatchWriteItem":     `,"RequestItems":{"orders":[{"PutRequest":{` + item[1:] + `}}]}`,
		"ExecuteStatement":   `,"Statement":"INSERT INTO orders VALUE {'pk': 'a', 'sk': 1, 'tag': NULL}"`,
		"TransactWriteItems": transaction,
	} {
		for attempt, refused := range map[int]bool{1: members != transaction, 2: false} {
			if reply := f.try(t, attempt, operation, members); strings.Contains(reply, "__type") != refused {
				t.Errorf("try %d of %s got %s", attempt, operation, reply)
			}
		}
	}
	w := httptest.NewRecorder()
	Serve(t.Context(), unindexing{f.fake}, nil, w, newCall(t.Context(), "TransactWriteItems"), []byte("{"+transaction[1:]+"}"), func() {})
	if !strings.Contains(w.Body.String(), mismatch) {
		t.Errorf("a new transaction got %s", w.Body)
	}
}

// deserted has its caller hang up once the first change has been made.
type deserted struct {
	*contested
	hangUp func()
}

func (f deserted) Alter(ctx context.Context, req *api.AlterRequest) (*api.AlterReply, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	defer f.hangUp()
	return f.contested.Alter(ctx, req)
}

func TestAnUpdateOfATableOutlastsItsCaller(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	f := deserted{newContested(t, nil), hangUp}
	const body = `{"TableName":"orders","DeletionProtectionEnabled":true,"GlobalSecondaryIndexUpdates":[{"Delete":{"IndexName":"global"}}]}`
	if Serve(ctx, f, nil, httptest.NewRecorder(), newCall(ctx, "UpdateTable"), []byte(body), func() {}); len(f.made) != 2 {
		t.Errorf("it made %v", f.made)
	}
}
