package dynamodb_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func TestRepliesFromAGlobalIndex(t *testing.T) {
	t.Parallel()
	r, _ := newRig(t, localtest.PlainBinary(t))
	t.Run("items that move between values", r.movingValues)
	t.Run("pages of several values", r.pagesOfValues)
	t.Run("filters and tokens", r.filtersAndTokens)
	t.Run("a reply is one reading", r.oneReading)
	t.Run("a name with a dot is no path", r.dottedNames)
	t.Run("spellings of a key that an index takes for one value", r.spelledKeys)
	t.Run("an open range keeps to the kind of its value", r.rangesOfKinds)
}

func withToken(token string) func(*dynamodb.Options) {
	return dynamodb.WithAPIOptions(smithyhttp.SetHeaderValue("Ledgerline-Token", token))
}

// putAll makes one transaction, and returns its token.
func (r *rig) putAll(items ...item) string {
	input := &dynamodb.TransactWriteItemsInput{}
	for _, it := range items {
		input.TransactItems = append(input.TransactItems, types.TransactWriteItem{Put: &types.Put{TableName: new("shop"), Item: it}})
	}
	return headerOf(must(r.TransactWriteItems(context.Background(), input)).ResultMetadata, "Ledgerline-Token")
}

func namesOf(items []item) (names []string) {
	for _, it := range items {
		names = append(names, it["pk"].(*types.AttributeValueMemberS).Value)
	}
	return names
}

func (r *rig) movingValues(t *testing.T) {
	const movers, values = 4, 5
	mover := func(id, value int) item {
		return item{"pk": s(fmt.Sprint("mover", id)), "sk": n(id), "phase": s(fmt.Sprint("v", value)), "email": s(fmt.Sprint(id, "@", value))}
	}
	var want []string
	emails := "'none'"
	for id := range movers {
		want = append(want, fmt.Sprint("mover", id))
		token := r.putAll(mover(id, 0))
		for _, index := range []string{"by_phase", "by_email"} {
			must(r.Scan(t.Context(), &dynamodb.ScanInput{TableName: new("shop"), IndexName: &index}, withToken(token)))
		}
		for value := range values {
			emails += fmt.Sprintf(", '%d@%d'", id, value)
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	var moving sync.WaitGroup
	defer moving.Wait()
	defer stop()
	for id := range movers {
		moving.Go(func() {
			for rng := rand.New(rand.NewPCG(uint64(id), 0)); ctx.Err() == nil; {
				must(r.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: new("shop"), Item: mover(id, rng.IntN(values))}))
			}
		})
	}
	for _, from := range []string{
		"by_phase", "by_email", "by_phase WHERE phase IN ['v0', 'v1', 'v2', 'v3', 'v4']", "by_email WHERE email IN [" + emails + "]",
	} {
		for range 50 {
			page := must(r.ExecuteStatement(ctx, &dynamodb.ExecuteStatementInput{Statement: new("SELECT * FROM shop." + from)}))
			if got := slices.Sorted(slices.Values(namesOf(page.Items))); !slices.Equal(got, want) || page.NextToken != nil {
				t.Errorf("%.30s gives %v", from, got)
				break
			}
		}
	}
}

func (r *rig) pagesOfValues(t *testing.T) {
	var items []item
	for id := range 12 {
		items = append(items, item{"pk": s(fmt.Sprint("row", id)), "sk": n(id), "phase": s([]string{"a", "c", "d"}[id/5])})
	}
	token, want := r.putAll(items...), namesOf(items[1:])
	for _, order := range []string{"ASC", "DESC"} {
		text := fmt.Sprintf("SELECT * FROM shop.by_phase WHERE phase IN ['a', 'b', 'c', 'd', 'e'] AND sk > 0 ORDER BY phase %s, sk %[1]s", order)
		for limit := int32(1); limit <= 12; limit++ {
			var got []string
			for input, more := (&dynamodb.ExecuteStatementInput{Statement: &text, Limit: &limit}), true; more && len(got) <= len(want); {
				page := must(r.ExecuteStatement(t.Context(), input, withToken(token)))
				got, input.NextToken, more = append(got, namesOf(page.Items)...), page.NextToken, page.NextToken != nil
			}
			if !slices.Equal(got, want) {
				t.Errorf("pages of %d give %v, want %v", limit, got, want)
			}
		}
		slices.Reverse(want)
	}
}

func (r *rig) filtersAndTokens(t *testing.T) {
	count := func(where string, options ...func(*dynamodb.Options)) int {
		input := &dynamodb.ExecuteStatementInput{Statement: new("SELECT * FROM shop.by_phase WHERE " + where)}
		return len(must(r.ExecuteStatement(t.Context(), input, options...)).Items)
	}
	for id := range 40 {
		put := &dynamodb.PutItemInput{TableName: new("shop"), Item: item{"pk": s("bill"), "sk": n(id), "phase": s("billed"), "due": n(1)}}
		token := headerOf(must(r.PutItem(t.Context(), put)).ResultMetadata, "Ledgerline-Token")
		if got := count("due = 1", withToken(token)); got != 1 {
			t.Fatalf("with its token, a scan finds %d bills that are due", got)
		}
		put.Item["due"] = n(0)
		must(r.PutItem(t.Context(), put))
		if count("phase = 'billed' AND due = 1") != 0 {
			t.Fatal("a filter passes a bill that has been paid")
		}
	}
}

func (r *rig) oneReading(t *testing.T) {
	var token string
	for first := 0; first < 1100; first += 100 {
		var items []item
		for id := first; id < first+100; id++ {
			items = append(items, item{"pk": s("many"), "sk": n(id), "phase": s("many")})
		}
		token = r.putAll(items...)
	}
	page := must(r.Query(t.Context(), &dynamodb.QueryInput{
		TableName: new("shop"), IndexName: new("by_phase"), KeyConditionExpression: new("phase = :p"), ExpressionAttributeValues: item{":p": s("many")},
	}, withToken(token)))
	if page.Count != 1000 || page.LastEvaluatedKey == nil {
		t.Errorf("a reply has %d items, which no one reading of the index gives", page.Count)
	}
}
