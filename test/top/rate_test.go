package top_test

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// A way makes one request, and returns how many calls of it were served.
type way struct {
	prepare func(caller) func(i int) (int, error)
	refusal string
}

func served(calls int, err error) (int, error) {
	if err != nil {
		return 0, err
	}
	return calls, nil
}

func byPost(nodes, calls int, to, body, refusal string) way {
	return way{func(c caller) func(int) (int, error) {
		return func(i int) (int, error) {
			_, err := c.post(i%nodes, to, body)
			return served(calls, err)
		}
	}, refusal}
}

func TestARateHoldsAtOnceByEveryProtocol(t *testing.T) {
	const rate, span = 10, 6 * time.Second
	const byHTTP = `^429 .*"overloaded".*10 calls a second.*"retry_after_ms":[1-9]`
	s := newStage(t, local.Config{TLS: true})
	s.run("put", "orders", "id=1")
	get := &api.GetRequest{Table: "orders", Key: doc(`{"id": 1}`)}
	ways := map[string]way{
		"all-nodes": byPost(3, 1, "/v1/tables/orders/get", `{"key": {"id": 1}}`, byHTTP),
		"one-node":  byPost(1, 1, "/v1/tables/orders/scan", `{}`, byHTTP),
		"transact":  byPost(3, 2, "/v1/transact_get", `{"gets": [{"table": "orders", "key": {"id": 1}}, {"table": "orders", "key": {"id": 2}}]}`, byHTTP),
		"dynamo":    byPost(3, 1, "GetItem", `{"TableName": "orders", "Key": {"id": {"N": "1"}}}`, "ThrottlingException"),
		"batch": {func(c caller) func(int) (int, error) {
			return func(i int) (int, error) {
				text, err := c.post(i%3, "/v1/tables/orders/batch_get", `{"keys": [{"id": 1}, {"id": 2}, {"id": 3}, {"id": 4}]}`)
				if refused := strings.Count(text, `"overloaded"`); refused > 0 {
					return 4 - refused, errors.New(text)
				}
				return served(4, err)
			}
		}, `"retry_after_ms":[1-9]`},
		"native": {func(c caller) func(int) (int, error) {
			return func(int) (int, error) {
				_, err := c.native.Get(t.Context(), get)
				return served(1, err)
			}
		}, "overloaded.*10 calls a second"},
		"grpc": {func(c caller) func(int) (int, error) {
			ctx, records := c.grpc(2)
			return func(int) (int, error) {
				_, err := records.Get(ctx, get)
				return served(1, err)
			}
		}, "ResourceExhausted.*10 calls a second"},
	}
	keys := s.newKeys(append(slices.Collect(maps.Keys(ways)), "unlimited"), "orders:write")
	stop := s.repeat(20*time.Millisecond, func(int) {
		if _, err := keys["unlimited"].native.Get(t.Context(), get); strings.Contains(fmt.Sprint(err), "calls a second") {
			t.Errorf("a key without a rate got %v", err)
		}
	})
	var floods sync.WaitGroup
	for name, w := range ways {
		call := w.prepare(keys[name])
		limit, lift := s.command("api-key", "limit", name, "--rate", fmt.Sprint(rate)), s.command("api-key", "limit", name, "--rate", "none")
		floods.Go(func() {
			_, before := call(0) // The rate must hold on a connection that is open.
			if err := errors.Join(before, limit.Run()); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			total, refusal := flood(call, span)
			t.Logf("%s: %d calls", name, total)
			// A second's calls may come as a burst, and each node may add one.
			if total < 3*rate || total > 9*rate || !regexp.MustCompile(w.refusal).MatchString(fmt.Sprint(refusal)) {
				t.Errorf("%s made %d calls in %v, and was told %v", name, total, span, refusal)
			}
			lifted := lift.Run()
			if _, refusal := flood(call, span/10); lifted != nil || refusal != nil {
				t.Errorf("%s without its rate: %v, %v", name, lifted, refusal)
			}
		})
	}
	floods.Wait()
	stop()
}

func flood(call func(int) (int, error), span time.Duration) (total int, refusal error) {
	pace := time.Tick(10 * time.Millisecond)
	for i, began := 0, time.Now(); time.Since(began) < span; i++ {
		calls, err := call(i)
		total += calls
		if err != nil {
			refusal = err
		}
		<-pace
	}
	return total, refusal
}

func TestTheLowestRateLetsEveryKindOfCallThroughAndKeepsRetriesInDoubt(t *testing.T) {
	s := newStage(t, local.Config{TLS: true})
	s.run("put", "orders", "id=1", "merchant_id=7")
	s.run("index", "create", "orders", "by_merchant", "--partition", "merchant_id", "--shards", "24")
	slow := s.newKey("slow", "orders:write", "--rate", "1")
	if listed := s.run("api-key", "list"); !strings.Contains(listed, "1/s") {
		t.Error(listed)
	}
	s.await(func() error {
		page, err := slow.native.Scan(t.Context(), &api.ScanRequest{Table: "orders", Index: "by_merchant", Limit: 1})
		if refusal, ok := errors.AsType[*api.Error](err); ok {
			time.Sleep(time.Duration(refusal.RetryAfterMs) * time.Millisecond)
		}
		if len(page.GetRecords()) != 1 {
			return fmt.Errorf("a scan of many shards got %v, %w", page, err)
		}
		return nil
	})
	var parts []client.Part
	for id := range 100 {
		parts = append(parts, client.Put(client.Fields{"id": id}).In("orders"))
	}
	s.await(func() error {
		_, err := slow.native.Atomically(t.Context(), parts...)
		return err
	})
	retry := fmt.Sprintf(`{"record": {"id": 1}, "retry": true, "request_id": %q}`, schema.RequestID(client.NewRequestID()))
	s.await(func() error {
		if _, err := slow.post(0, "/v1/tables/orders/put", retry); !regexp.MustCompile("outcome_unknown.*calls a second").MatchString(fmt.Sprint(err)) {
			return fmt.Errorf("a retry beyond the rate got %w", err)
		}
		return nil
	})

	for want, args := range map[string][]string{
		"no API key named": {"nobody", "--rate", "5"}, "revoke": {"slow", "--rate", "0"}, "required": {"slow"},
		"forbidden": {"slow", "--rate", "none", "--api-key", slow.secret},
	} {
		if out, err := s.command(append([]string{"api-key", "limit"}, args...)...).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("want %q, got %s", want, out)
		}
	}
}
