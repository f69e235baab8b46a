// Package dynamodb_test drives real nodes with AWS's SDK for Go. Beside it, test_tools.py does so with boto3 and the AWS CLI.
package dynamodb_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

type item = map[string]types.AttributeValue

func s(text string) types.AttributeValue { return &types.AttributeValueMemberS{Value: text} }
func n(i int) types.AttributeValue       { return &types.AttributeValueMemberN{Value: fmt.Sprint(i)} }

type rig struct {
	*local.Cluster
	*dynamodb.Client
	web *http.Client
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) Do(r *http.Request) (*http.Response, error) { return f(r) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func wantCode(t *testing.T, err error, code string) {
	t.Helper()
	if e, ok := errors.AsType[smithy.APIError](err); !ok || e.ErrorCode() != code {
		t.Errorf("got %v, want %s", err, code)
	}
}

// credentials makes an API key as the guide says.
func (r *rig) credentials(t *testing.T, name string, grants ...string) aws.Credentials {
	create := exec.CommandContext(t.Context(), localtest.Binary(t), "api-key", "create", name, "--addr", r.Addresses()[0], "--certs", r.CertsDir(), "--timeout", "1m")
	create.Args = append(create.Args, grants...)
	show := exec.CommandContext(t.Context(), localtest.Binary(t), "api-key", "aws")
	show.Stdin = strings.NewReader(string(must(create.Output())))
	words := strings.Fields(strings.ReplaceAll(string(must(show.Output())), "=", " "))
	return aws.Credentials{AccessKeyID: words[2], SecretAccessKey: words[5]}
}

func signedBy(credentials aws.Credentials) func(*dynamodb.Options) {
	return func(o *dynamodb.Options) {
		o.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil })
	}
}

func keyOf(hash, sort string) []types.KeySchemaElement {
	key := []types.KeySchemaElement{{AttributeName: &hash, KeyType: types.KeyTypeHash}, {AttributeName: &sort, KeyType: types.KeyTypeRange}}
	return slices.DeleteFunc(key, func(e types.KeySchemaElement) bool { return *e.AttributeName == "" })
}

// newRig starts a cluster that has the shop's table, and returns the credentials with which its client signs.
func newRig(t *testing.T, binary string) (*rig, aws.Credentials) {
	r := &rig{Cluster: localtest.Start(t, local.Config{TLS: true, Binary: binary})}
	trust := r.TLS()
	trust.Certificates = nil
	r.web = &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}
	admin := r.credentials(t, "admin", "*:admin")
	r.Client = dynamodb.New(dynamodb.Options{
		Region: "eu-west-1", BaseEndpoint: new(r.URL(r.Nodes()[0])), HTTPClient: r.web,
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) { o.MaxAttempts, o.MaxBackoff = 10, 100*time.Millisecond }),
	}, signedBy(admin))

	all := &types.Projection{ProjectionType: types.ProjectionTypeAll}
	create := &dynamodb.CreateTableInput{
		TableName: new("shop"), KeySchema: keyOf("pk", "sk"), BillingMode: types.BillingModePayPerRequest,
		Tags: []types.Tag{{Key: new("ledgerline:unique"), Value: new("by_email")}, {Key: new("ledgerline:shards"), Value: new("3")}},
		GlobalSecondaryIndexes: []types.GlobalSecondaryIndex{
			{IndexName: new("by_email"), KeySchema: keyOf("email", ""), Projection: all},
			{IndexName: new("by_phase"), KeySchema: keyOf("phase", "sk"), Projection: all},
		},
	}
	for name, kind := range map[string]types.ScalarAttributeType{"pk": "S", "sk": "N", "email": "S", "phase": "S"} {
		create.AttributeDefinitions = append(create.AttributeDefinitions, types.AttributeDefinition{AttributeName: &name, AttributeType: kind})
	}
	if table := must(r.CreateTable(t.Context(), create)).TableDescription; table.GlobalSecondaryIndexes[1].IndexStatus != types.IndexStatusActive {
		t.Fatalf("the table came back as %+v", table)
	}
	return r, admin
}

func TestTheGoSDK(t *testing.T) {
	t.Parallel()
	r, admin := newRig(t, localtest.Binary(t))
	t.Run("signatures and rights", func(t *testing.T) { r.signatures(t, admin) })
	t.Run("signatures of another time", func(t *testing.T) { r.skewedSignatures(t, admin) })
	t.Run("a unique email", r.uniqueEmail)
	t.Run("a batch with a duplicate", r.failedBatch)
	t.Run("a description counts the items", r.itemCount)
	t.Run("absent attributes are unequal", r.absentIsNotNull)
	t.Run("transactions that only check", r.onlyChecks)
	t.Run("a guessed token", r.guessedToken)
	t.Run("a token for other items", r.tokenForOtherItems)
	t.Run("a token beside short keys and many items", r.tokenHolders)
	t.Run("an increment whose replies are lost", r.lostReplies)
	t.Run("a late try of DeleteTable", r.lateDelete)
	t.Run("late tries for a table that is gone", r.lateForNoTable)
	t.Run("a late write to a table that is made again", r.lateWrite)
	t.Run("a late try to enable a stream", r.lateStream)
	t.Run("a revoked key", r.revokedKey)
	t.Run("tokens and lag", r.tokens)
	t.Run("increments while nodes fail", r.incrementsThroughFaults)
}

func (r *rig) signatures(t *testing.T, admin aws.Credentials) {
	reader, put := r.credentials(t, "reader", "shop:read"), &dynamodb.PutItemInput{TableName: new("shop"), Item: item{"pk": s("never"), "sk": n(0)}}
	for code, credentials := range map[string]aws.Credentials{
		"AccessDeniedException":       reader,
		"InvalidSignatureException":   {AccessKeyID: admin.AccessKeyID, SecretAccessKey: reader.SecretAccessKey},
		"UnrecognizedClientException": {AccessKeyID: "AKIAIOSFODNN7EXAMPLE", SecretAccessKey: admin.SecretAccessKey},
	} {
		// A client keeps its last signing key by the access key id alone, so ours might sign with the right secret.
		options := dynamodb.Options{Region: "eu-west-1", BaseEndpoint: r.Options().BaseEndpoint, HTTPClient: r.web}
		_, err := dynamodb.New(options, signedBy(credentials)).PutItem(t.Context(), put)
		wantCode(t, err, code)
	}
	watcher := signedBy(r.credentials(t, "watcher", "*:status"))
	if _, err := r.DescribeTable(t.Context(), &dynamodb.DescribeTableInput{TableName: put.TableName}, watcher); err != nil {
		t.Errorf("a key that may see all schemas gets %v", err)
	}
	r.seesNoItems(t, watcher)
	ctx, shop, writer := t.Context(), put.TableName, signedBy(r.credentials(t, "writer", "shop:write"))
	arn := must(r.DescribeTable(ctx, &dynamodb.DescribeTableInput{TableName: shop})).Table.TableArn
	denied := func(_ any, err error) {
		t.Helper()
		wantCode(t, err, "AccessDeniedException")
	}
	denied(r.DescribeTable(ctx, &dynamodb.DescribeTableInput{TableName: new("other")}, signedBy(reader)))
	puts := map[string][]types.WriteRequest{"shop": {{PutRequest: &types.PutRequest{Item: put.Item}}}}
	denied(r.BatchWriteItem(ctx, &dynamodb.BatchWriteItemInput{RequestItems: puts}, signedBy(reader)))
	gets := map[string]types.KeysAndAttributes{"other": {Keys: []item{put.Item}}}
	denied(r.BatchGetItem(ctx, &dynamodb.BatchGetItemInput{RequestItems: gets}, writer))
	insert := &dynamodb.ExecuteStatementInput{Statement: new("INSERT INTO shop VALUE {'pk': 'never', 'sk': 0}")}
	denied(r.ExecuteStatement(ctx, insert, signedBy(reader)))
	denied(r.ExecuteStatement(ctx, &dynamodb.ExecuteStatementInput{Statement: new("SELECT * FROM other")}, writer))
	denied(r.CreateTable(ctx, plainTable("other"), writer))
	denied(r.DeleteTable(ctx, &dynamodb.DeleteTableInput{TableName: shop}, writer))
	tags := []types.Tag{{Key: new("a"), Value: new("b")}}
	denied(r.TagResource(ctx, &dynamodb.TagResourceInput{ResourceArn: arn, Tags: tags}, writer))
	expiry := &types.TimeToLiveSpecification{AttributeName: new("until"), Enabled: new(true)}
	denied(r.UpdateTimeToLive(ctx, &dynamodb.UpdateTimeToLiveInput{TableName: shop, TimeToLiveSpecification: expiry}, writer))
	if got := must(r.GetItem(t.Context(), &dynamodb.GetItemInput{TableName: put.TableName, Key: put.Item}, signedBy(reader))); got.Item != nil {
		t.Errorf("a refused write made %v", got.Item)
	}
}

func (r *rig) seesNoItems(t *testing.T, as func(*dynamodb.Options)) {
	ctx, shop, key := t.Context(), new("shop"), item{"pk": s("never"), "sk": n(0)}
	denied := func(_ any, err error) {
		t.Helper()
		wantCode(t, err, "AccessDeniedException")
	}
	denied(r.GetItem(ctx, &dynamodb.GetItemInput{TableName: shop, Key: key}, as))
	denied(r.PutItem(ctx, &dynamodb.PutItemInput{TableName: shop, Item: key}, as))
	denied(r.Scan(ctx, &dynamodb.ScanInput{TableName: shop}, as))
	denied(r.Query(ctx, &dynamodb.QueryInput{TableName: shop, KeyConditionExpression: new("pk = :pk"), ExpressionAttributeValues: item{":pk": s("a")}}, as))
	denied(r.BatchGetItem(ctx, &dynamodb.BatchGetItemInput{RequestItems: map[string]types.KeysAndAttributes{"shop": {Keys: []item{key}}}}, as))
	denied(r.TransactGetItems(ctx, &dynamodb.TransactGetItemsInput{TransactItems: []types.TransactGetItem{{Get: &types.Get{TableName: shop, Key: key}}}}, as))
	denied(r.ExecuteStatement(ctx, &dynamodb.ExecuteStatementInput{Statement: new("SELECT * FROM shop")}, as))
	denied(r.DeleteTable(ctx, &dynamodb.DeleteTableInput{TableName: shop}, as))
}

func (r *rig) uniqueEmail(t *testing.T) {
	signUp := func(id string) error {
		_, err := r.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: new("shop"), Item: item{"pk": s(id), "sk": n(0), "email": s("a@example.com")}})
		return err
	}
	must(0, signUp("ann"))
	wantCode(t, signUp("bob"), "ConditionalCheckFailedException")
	login := must(r.Query(t.Context(), &dynamodb.QueryInput{
		TableName: new("shop"), IndexName: new("by_email"), ConsistentRead: new(true),
		KeyConditionExpression: new("email = :e"), ExpressionAttributeValues: item{":e": s("a@example.com")},
	}))
	if len(login.Items) != 1 || login.Items[0]["pk"].(*types.AttributeValueMemberS).Value != "ann" {
		t.Errorf("the login found %v", login.Items)
	}
}

// toNode sends a signed request to any node, as a load balancer would.
func (r *rig) toNode(i int, req *http.Request) (*http.Response, error) {
	req.Host, req.URL.Host = req.URL.Host, must(url.Parse(r.URL(r.Nodes()[i%3]))).Host
	return r.web.Do(req)
}

// Each try goes to another node, and only the third gets its reply.
func (r *rig) lostReplies(t *testing.T) {
	tries := 0
	lossy := roundTripper(func(req *http.Request) (*http.Response, error) {
		tries++
		resp, err := r.toNode(tries, req)
		if err == nil && tries < 3 {
			_, _ = io.Copy(io.Discard, resp.Body)
			return nil, errors.Join(resp.Body.Close(), errors.New("connection reset"))
		}
		return resp, err
	})
	if hits := must(r.increment(t.Context(), "counter", func(o *dynamodb.Options) { o.HTTPClient = lossy })); hits != "1" || tries < 3 {
		t.Errorf("%d tries counted %s times", tries, hits)
	}
}

// heldBack keeps the first try of a call from the cluster, and tells the SDK that it failed.
type heldBack struct {
	*rig
	late *http.Request
}

func (h *heldBack) hold(o *dynamodb.Options) {
	o.HTTPClient = roundTripper(func(req *http.Request) (*http.Response, error) {
		if h.late != nil {
			return h.web.Do(req)
		}
		h.late = req.Clone(context.WithoutCancel(req.Context()))
		h.late.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(req.Body))))
		time.Sleep(time.Second) // The next try is then signed at another time.
		return nil, errors.New("read: connection reset")
	})
}

// deliver sends the try at last. It must be answered as the other was.
func (h *heldBack) deliver(t *testing.T, want int) {
	t.Helper()
	reply, err := h.web.Do(h.late)
	if err != nil {
		t.Fatal(err)
	}
	if _ = reply.Body.Close(); reply.StatusCode != want {
		t.Errorf("the tries were not answered alike: %s", reply.Status)
	}
}

func plainTable(name string) *dynamodb.CreateTableInput {
	return &dynamodb.CreateTableInput{
		TableName: &name, KeySchema: keyOf("pk", ""), BillingMode: types.BillingModePayPerRequest,
		AttributeDefinitions: []types.AttributeDefinition{{AttributeName: new("pk"), AttributeType: "S"}},
	}
}

func (r *rig) lateDelete(t *testing.T) {
	create, first := plainTable("twice"), &heldBack{rig: r}
	must(r.CreateTable(t.Context(), create))
	must(r.DeleteTable(t.Context(), &dynamodb.DeleteTableInput{TableName: create.TableName}, first.hold))
	must(r.CreateTable(t.Context(), create))
	first.deliver(t, http.StatusOK)
	if _, err := r.DescribeTable(t.Context(), &dynamodb.DescribeTableInput{TableName: create.TableName}); err != nil {
		t.Errorf("the second table is gone: %v", err)
	}
}

func (r *rig) lateWrite(t *testing.T) {
	create, first, key := plainTable("again"), &heldBack{rig: r}, item{"pk": s("ann")}
	must(r.CreateTable(t.Context(), create))
	must(r.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: create.TableName, Item: key}, first.hold))
	must(r.DeleteTable(t.Context(), &dynamodb.DeleteTableInput{TableName: create.TableName}))
	must(r.CreateTable(t.Context(), create))
	must(r.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: create.TableName, Item: item{"pk": s("bob")}}))
	first.deliver(t, http.StatusServiceUnavailable)
	if got := must(r.GetItem(t.Context(), &dynamodb.GetItemInput{TableName: create.TableName, Key: key})); got.Item != nil {
		t.Errorf("the new table has the old one's %v", got.Item)
	}
}

func (r *rig) revokedKey(t *testing.T) {
	// A revoked key loses its connections, so it gets some of its own.
	own := &http.Client{Transport: r.web.Transport.(*http.Transport).Clone()}
	defer own.CloseIdleConnections()
	key := signedBy(r.credentials(t, "leaked", "shop:write"))
	get := func(node int) error {
		input := &dynamodb.GetItemInput{TableName: new("shop"), Key: item{"pk": s("ann"), "sk": n(0)}}
		_, err := r.GetItem(t.Context(), input, key, func(o *dynamodb.Options) {
			o.BaseEndpoint, o.HTTPClient = new(r.URL(r.Nodes()[node])), own
		})
		return err
	}
	for node := range r.Nodes() {
		// A busy node may hear of the key only after its creation has been answered.
		for deadline := time.Now().Add(time.Minute); get(node) != nil && time.Now().Before(deadline); {
			time.Sleep(100 * time.Millisecond)
		}
		must(0, get(node))
	}
	must(exec.CommandContext(t.Context(), localtest.Binary(t), "api-key", "revoke", "leaked",
		"--addr", r.Addresses()[0], "--certs", r.CertsDir(), "--timeout", "1m").Output())
	for node := range r.Nodes() {
		wantCode(t, get(node), "UnrecognizedClientException")
	}

	t.Log("A write's retry is left in doubt, since its first try may have been made.")
	for attempt, want := range map[int]string{1: "UnrecognizedClientException", 2: "InternalServerError"} {
		_, err := r.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: new("shop"), Item: item{"pk": s("never"), "sk": n(0)}}, key, func(o *dynamodb.Options) {
			o.HTTPClient = roundTripper(func(req *http.Request) (*http.Response, error) {
				req.Header.Set("Amz-Sdk-Request", fmt.Sprint("attempt=", attempt))
				return own.Do(req)
			})
		})
		wantCode(t, err, want)
	}
}

func (r *rig) lateForNoTable(t *testing.T) {
	create, creation, refused := plainTable("gone"), &heldBack{rig: r}, &heldBack{rig: r}
	drop := &dynamodb.DeleteTableInput{TableName: create.TableName}
	exists := func() bool {
		_, err := r.DescribeTable(t.Context(), &dynamodb.DescribeTableInput{TableName: create.TableName})
		return err == nil
	}
	must(r.CreateTable(t.Context(), create, creation.hold))
	// This one is made, and its reply is lost.
	lost := false
	must(r.DeleteTable(t.Context(), drop, func(o *dynamodb.Options) {
		o.HTTPClient = roundTripper(func(req *http.Request) (*http.Response, error) {
			reply, err := r.web.Do(req)
			if err != nil || lost {
				return reply, err
			}
			lost, _ = true, reply.Body.Close()
			return nil, errors.New("read: connection reset")
		})
	}))
	if creation.deliver(t, http.StatusOK); exists() {
		t.Fatal("a late try has made the table again")
	}
	if _, err := r.DeleteTable(t.Context(), drop, refused.hold); !errors.As(err, new(*types.ResourceNotFoundException)) {
		t.Fatalf("deleting no table gave %v", err)
	}
	must(r.CreateTable(t.Context(), create))
	if refused.deliver(t, http.StatusBadRequest); !exists() {
		t.Error("a call that had been refused has deleted a later table")
	}
}

func (r *rig) increment(ctx context.Context, counter string, option func(*dynamodb.Options)) (hits string, _ error) {
	got, err := r.UpdateItem(ctx, &dynamodb.UpdateItemInput{
		TableName: new("shop"), Key: item{"pk": s(counter), "sk": n(0)}, ReturnValues: types.ReturnValueAllNew,
		UpdateExpression: new("ADD hits :one"), ExpressionAttributeValues: item{":one": n(1)},
	}, option)
	if err != nil {
		return "", err
	}
	return got.Attributes["hits"].(*types.AttributeValueMemberN).Value, nil
}

// Each worker has a counter of its own, so it knows every answer. A node that is thawed finds tries that have since been made elsewhere.
func (r *rig) incrementsThroughFaults(t *testing.T) {
	var tries, counted atomic.Int64
	balanced := func(o *dynamodb.Options) {
		o.Retryer = retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts, o.MaxBackoff, o.RateLimiter = 1000, 100*time.Millisecond, ratelimit.None
		})
		o.HTTPClient = roundTripper(func(req *http.Request) (*http.Response, error) {
			// The try is left on its way when the SDK gives up on it.
			req, node, replied := req.Clone(t.Context()), int(tries.Add(1)), make(chan *http.Response, 1)
			req.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(req.Body))))
			go func() {
				resp, _ := r.toNode(node, req) //nolint:bodyclose // The SDK does, or else the end of the test.
				replied <- resp
			}()
			select {
			case resp := <-replied:
				if resp != nil {
					return resp, nil
				}
			case <-time.After(300 * time.Millisecond):
			}
			return nil, errors.New("connection reset")
		})
	}
	var workers sync.WaitGroup
	var done atomic.Bool
	defer workers.Wait()
	defer done.Store(true)
	for worker := range 16 {
		workers.Go(func() {
			for want := 1; !done.Load(); want++ {
				if hits, err := r.increment(t.Context(), fmt.Sprint("worker", worker), balanced); hits != fmt.Sprint(want) {
					t.Errorf("increment %d came to %q: %v", want, hits, err)
					return
				}
				counted.Add(1)
			}
		})
	}
	progress := func() {
		for goal := counted.Load() + 50; counted.Load() < goal && !t.Failed(); {
			time.Sleep(10 * time.Millisecond)
		}
	}
	for _, fault := range []func(int){r.Freeze, r.Thaw, r.Kill, func(i int) { must(0, r.Restart(i)) }} {
		progress()
		fault(1)
	}
	progress()
	t.Logf("%d increments took %d tries", counted.Load(), tries.Load())
}

func headerOf(result middleware.Metadata, name string) string {
	return awsmiddleware.GetRawResponse(result).(*smithyhttp.Response).Header.Get(name)
}

func (r *rig) tokens(t *testing.T) {
	query := &dynamodb.QueryInput{TableName: new("shop"), IndexName: new("by_phase"), KeyConditionExpression: new("phase = :p"), ExpressionAttributeValues: item{":p": s("open")}}
	for i := range 20 {
		order := item{"pk": s(fmt.Sprint("order", i)), "sk": n(i), "phase": s("open")}
		token := headerOf(must(r.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: query.TableName, Item: order})).ResultMetadata, "Ledgerline-Token")
		page := must(r.Query(t.Context(), query, dynamodb.WithAPIOptions(smithyhttp.SetHeaderValue("Ledgerline-Token", token))))
		if page.Count != 1 || token == "" || i == 19 && headerOf(page.ResultMetadata, "Ledgerline-Lag-Ms") == "" {
			t.Fatalf("a page with the token %q has %v", token, page.Items)
		}
		// A row that has stopped matching is never returned, so this needs no token.
		order["phase"] = s("closed")
		must(r.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: query.TableName, Item: order}))
		if page := must(r.Query(t.Context(), query)); page.Count != 0 {
			t.Fatalf("a page has the closed order %v", page.Items)
		}
		order["phase"] = s(fmt.Sprint("sent", i))
		must(r.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: query.TableName, Item: order}))
		consistent := *query
		consistent.ConsistentRead, consistent.ExpressionAttributeValues = new(true), item{":p": order["phase"]}
		if page := must(r.Query(t.Context(), &consistent)); page.Count != 1 {
			t.Fatalf("a consistent page has %v", page.Items)
		}
		order["phase"] = s(fmt.Sprint("scanned", i))
		must(r.PutItem(t.Context(), &dynamodb.PutItemInput{TableName: query.TableName, Item: order}))
		scan := &dynamodb.ScanInput{TableName: query.TableName, IndexName: query.IndexName, ConsistentRead: new(true)}
		scan.FilterExpression, scan.ExpressionAttributeValues = query.KeyConditionExpression, item{":p": order["phase"]}
		if page := must(r.Scan(t.Context(), scan)); page.Count != 1 {
			t.Fatalf("a consistent scan has %v", page.Items)
		}
	}
	_, err := r.Query(t.Context(), query, dynamodb.WithAPIOptions(smithyhttp.SetHeaderValue("Ledgerline-Token", "damaged")))
	wantCode(t, err, "ValidationException")
}

// Their keys take twice their size once encoded, and so do their flags.
// Under the race detector a node takes seconds over so many values, and may use up a call's time on a busy machine.
func TestTheLargestItems(t *testing.T) {
	t.Parallel()
	r, _ := newRig(t, localtest.PlainBinary(t))
	flags := &types.AttributeValueMemberL{Value: slices.Repeat([]types.AttributeValue{&types.AttributeValueMemberBOOL{}}, 200_000)}
	long := s(strings.Repeat("\x00", 2048))
	var puts []types.WriteRequest
	var keys []item
	for i := range 4 {
		keys = append(keys, item{"pk": long, "sk": n(i)})
		puts = append(puts, types.WriteRequest{PutRequest: &types.PutRequest{Item: item{"pk": long, "sk": n(i), "phase": long, "flags": flags}}})
	}
	var tokens []string
	for left := (map[string][]types.WriteRequest{"shop": puts}); len(left) > 0; {
		written := must(r.BatchWriteItem(t.Context(), &dynamodb.BatchWriteItemInput{RequestItems: left}))
		left, tokens = written.UnprocessedItems, append(tokens, headerOf(written.ResultMetadata, "Ledgerline-Token"))
	}
	got := 0
	for left := (map[string]types.KeysAndAttributes{"shop": {Keys: keys, ProjectionExpression: new("flags[199999]")}}); len(left) > 0; {
		read := must(r.BatchGetItem(t.Context(), &dynamodb.BatchGetItemInput{RequestItems: left}))
		left, got = read.UnprocessedKeys, got+len(read.Responses["shop"])
	}
	pages := dynamodb.NewQueryPaginator(r, &dynamodb.QueryInput{
		TableName: new("shop"), IndexName: new("by_phase"), Select: types.SelectCount, KeyConditionExpression: new("phase = :p"),
		ExpressionAttributeValues: item{":p": long, ":ledgerline_token": s(strings.Join(tokens, ","))},
	})
	var counts []int32
	for pages.HasMorePages() {
		counts = append(counts, must(pages.NextPage(t.Context())).Count)
	}
	if got != 4 || len(counts) != 2 || counts[0]+counts[1] != 4 {
		t.Errorf("got %d items, and pages of %v", got, counts)
	}
}
