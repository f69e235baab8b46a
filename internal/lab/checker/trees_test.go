package checker

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/randgen"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// The store's evaluator and the checker's share no code. This compares them far more often than a simulation can.
func TestTheStoreEvaluatesTreesAsTheCheckerDoes(t *testing.T) {
	t.Run("at the newest format", func(t *testing.T) { compareEvaluators(t, expr.Evaluator{}, current) })
	t.Run("at format 5", func(t *testing.T) { compareEvaluators(t, expr.Evaluator{Format: 5}, earlier) })
}

func compareEvaluators(t *testing.T, fresh expr.Evaluator, how reading) {
	counts := map[string]int{}
	for seed := range uint64(150) {
		rng := rand.New(rand.NewPCG(seed, 1))
		table := randgen.NewTable(rng, "t")
		key := table.AnyKey(rng)
		doc := key.Encode()
		for i := range int64(200) {
			req, old := table.RichWrite(rng, key, i), history.Decode(doc)
			op := history.Write(history.Call{}, req, &api.WriteReply{}, nil)
			if _, err := schema.WriteKey(&api.Table{Key: table.Key}, req); err != nil {
				t.Fatalf("seed %d: %s: %v", seed, describeTrees(op), err)
			}
			e := fresh
			holds, err := e.Holds(req.Condition, doc)
			if err != nil || holds != how.passes(req.Condition, old) {
				t.Fatalf("seed %d: %s of %s is %t (%v)", seed, history.Describe(req.Condition), old, holds, err)
			}
			if !holds {
				counts["false"]++
			}
			if req.Op == api.WriteRequest_PUT {
				doc = req.Fields
			}
			if req.Op != api.WriteRequest_UPDATE {
				continue
			}
			got, err := e.Update(doc, req)
			want, refusal := how.updated(op, old)
			if (err == nil) != (refusal == nil) || !maps.Equal(history.Decode(got), want) {
				t.Fatalf("seed %d: %s, %s and remove %q made of\n%s\n%s (%v), and not\n%s", seed, describeTrees(op), op.Fields, op.Remove, old, got, err, want)
			}
			if err != nil {
				counts[err.(*api.Error).Reason.String()]++ //nolint:errorlint // It is never wrapped.
				continue
			}
			doc = got
			counts["updated"]++
		}
	}
	for _, outcome := range []string{"updated", "false", "ABSENT_OPERAND", "WRONG_KIND", "BAD_PATH", "OVERLAP", "NUMBER_OUT_OF_RANGE"} {
		if counts[outcome] < 50 {
			t.Errorf("too few were %s: %v", outcome, counts)
		}
	}
}
