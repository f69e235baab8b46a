package randgen

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// Each of these fields mostly holds one kind, so that most actions on it succeed.
const counter, tags, log = "p.count", "tags", "log"

// firstOfLog is the path of an item, and now and then also the name of a field.
const firstOfLog = log + "[0]"

var (
	sets = []any{
		history.NewSet("a"), history.NewSet("", "a", "b"), history.NewSet("b", "é"), history.NewSet("a", "é"),
		history.NewSet(int64(-1), decimal("1.0")), history.NewSet(int64(1)), history.NewSet(history.Bytes("a")),
	}
	kinds = []string{"null", "boolean", "number", "text", "bytes", "list", "map", "number_set", "text_set", "bytes_set"}
)

// path draws one in either spelling, which may go on into a list.
func (t *Table) path(rng *rand.Rand) *api.Path {
	p := &api.Path{Dotted: oneOf(rng, slices.Concat(paths, []string{"p", "p.q", counter, tags, log, log, log + ".x"})...)}
	intoList := p.Dotted == log && chance(rng, 60) || chance(rng, 3)
	if chance(rng, 30) {
		for name := range strings.SplitSeq(p.Dotted, ".") {
			p.Steps = append(p.Steps, &api.Step{Name: name})
		}
		p.Dotted = ""
	}
	if intoList {
		p.Steps = append(p.Steps, &api.Step{Index: new(rng.Uint32N(4))})
		if chance(rng, 20) {
			p.Steps = append(p.Steps, &api.Step{Name: "x"})
		}
	}
	return p
}

func (t *Table) scalar(rng *rand.Rand) any {
	if chance(rng, 25) {
		return rng.Int64N(4)
	}
	return t.value(rng, oneOf(rng, paths...))
}

func (t *Table) operand(rng *rand.Rand, depth int) *api.Operand {
	switch n := rng.IntN(100); {
	case n < 40:
		return history.Literal(t.scalar(rng))
	case n < 55:
		return history.Literal(oneOf(rng, nil, oneOf(rng, compounds...), oneOf(rng, sets...)))
	case n < 75 || depth == 0:
		return &api.Operand{Op: api.Operand_PATH, Path: t.path(rng)}
	case n < 80:
		return call(api.Operand_SIZE, t.operand(rng, depth-1))
	}
	return call(oneOf(rng, api.Operand_PLUS, api.Operand_MINUS, api.Operand_OR_ELSE, api.Operand_OR_ELSE, api.Operand_CONCAT), t.operand(rng, depth-1), t.operand(rng, depth-1))
}

func call(op api.Operand_Op, operands ...*api.Operand) *api.Operand {
	return &api.Operand{Op: op, Operands: operands}
}

// Condition draws a valid condition, whose terms are nested at most so deep.
func (t *Table) Condition(rng *rand.Rand, depth int) *api.Condition {
	c := &api.Condition{Op: api.Condition_Op(rng.IntN(int(api.Condition_AND)))}
	if depth > 0 && chance(rng, 50) {
		c.Op = oneOf(rng, api.Condition_AND, api.Condition_OR, api.Condition_NOT)
		for len(c.Terms) == 0 || c.Op != api.Condition_NOT && chance(rng, 55) {
			c.Terms = append(c.Terms, t.Condition(rng, depth-1))
		}
		return c
	}
	if c.Op <= api.Condition_GE && chance(rng, 25) {
		c.Field, c.Value = oneOf(rng, oneOf(rng, paths...), firstOfLog, log+"[1].x", log+".x"), history.EncodeValue(t.scalar(rng))
		return c
	}
	add := func(operands ...*api.Operand) { c.Operands = append(c.Operands, operands...) }
	ordered := func() *api.Operand {
		if o := t.operand(rng, 1); o.Op != api.Operand_VALUE {
			return o
		}
		return history.Literal(t.scalar(rng))
	}
	if add(&api.Operand{Op: api.Operand_PATH, Path: t.path(rng)}); chance(rng, 15) {
		c.Operands[0] = call(api.Operand_SIZE, c.Operands[0])
	} else if chance(rng, 15) {
		c.Operands[0] = call(api.Operand_OR_ELSE, c.Operands[0], history.Literal(nil))
	}
	switch c.Op {
	case api.Condition_EXISTS:
	case api.Condition_EQ, api.Condition_NE, api.Condition_CONTAINS:
		add(t.operand(rng, 1))
	case api.Condition_IN:
		add(t.operand(rng, 0), t.operand(rng, 0), t.operand(rng, 0))
	case api.Condition_BETWEEN:
		add(ordered(), ordered())
	case api.Condition_IS:
		add(history.Literal(oneOf(rng, kinds...)))
	case api.Condition_BEGINS_WITH:
		add(history.Literal(oneOf[any](rng, "", "a", "x", history.Bytes("\xff"), history.Bytes(""))))
	default:
		add(ordered())
	}
	return c
}

// Actions draws some that are valid in themselves. They may fail on a record, or overlap.
func (t *Table) Actions(rng *rand.Rand) (actions []*api.Action) {
	add := func(percent int, op api.Action_Op, path *api.Path, o *api.Operand) {
		if chance(rng, percent) {
			actions = append(actions, &api.Action{Op: op, Path: path, Operand: o})
		}
	}
	logged := call(api.Operand_OR_ELSE, history.Field(log), history.Literal(history.NewList()))
	add(50, api.Action_ADD, &api.Path{Dotted: counter}, history.Literal(oneOf[any](rng, int64(1), int64(-3), decimal("0.10"), oneOf(rng, oneOf(rng, numbers...)...))))
	add(30, oneOf(rng, api.Action_ADD, api.Action_DELETE), &api.Path{Dotted: tags}, history.Literal(oneOf(rng, sets...)))
	add(30, api.Action_SET, &api.Path{Dotted: log}, call(api.Operand_CONCAT, logged, history.Literal(oneOf(rng, compounds[:3]...))))
	add(3, api.Action_SET, &api.Path{Steps: []*api.Step{{Name: firstOfLog}}}, history.Literal(t.scalar(rng)))
	for range 2 {
		add(15, oneOf(rng, api.Action_SET, api.Action_SET, api.Action_ADD), t.path(rng), t.operand(rng, 2))
		add(15, api.Action_REMOVE, t.path(rng), nil)
	}
	return actions
}

// RichWrite draws a write as Write does, with any of conditions, actions, upsert and the old record.
func (t *Table) RichWrite(rng *rand.Rand, key record, stamp any) *api.WriteRequest {
	req := t.Write(rng, key, stamp)
	if chance(rng, 60) {
		req = &api.WriteRequest{Table: t.Name, Op: api.WriteRequest_UPDATE, Key: key.Encode(), Fields: record{"stamp": stamp}.Encode(), ReturnRecord: true}
	}
	if req.Op == api.WriteRequest_UPDATE {
		req.Actions, req.Upsert = t.Actions(rng), chance(rng, 50)
	}
	if chance(rng, 35) {
		req.Condition = t.Condition(rng, 2)
	}
	req.ReturnOld, req.ReturnOnFailure = chance(rng, 50), chance(rng, 50)
	return req
}
