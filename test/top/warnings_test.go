package top_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
)

func TestStatusWarnsOfWritesThatAnIndexRefuses(t *testing.T) {
	s := newStage(t, local.Config{Nodes: 1})
	s.run("index", "create", "orders", "by_at", "--partition", "at", "--type", "at=text", "--shards", "1")
	c := s.newCaller("")
	s.repeat(20*time.Millisecond, func(i int) {
		_, _ = c.post(0, "/v1/tables/orders/put", fmt.Sprintf(`{"record": {"id": %d, "at": 1}}`, i))
	})
	s.await(func() error {
		if out := s.run("status", "--check"); !strings.Contains(out, "refused as invalid") || strings.Contains(out, "All is well") {
			return fmt.Errorf("status says %s", out)
		}
		return nil
	})
}
