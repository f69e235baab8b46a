package schema

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/record"
)

// Fingerprint tells a write from another under the same request id. It covers what
// a checked write does, and not how that is spelled or what is asked back: the
// order of fields, 1 or 1.0, if_absent or if_version 0. Shards store it, so it must not change.
func Fingerprint(w *api.WriteRequest) uint64 {
	sum := chain(chain(uint64(w.Op), hashFields(w.Key)), hashFields(w.Fields))
	if len(w.Remove) > 0 {
		for _, name := range slices.Compact(slices.Sorted(slices.Values(w.Remove))) {
			sum = chain(sum, xxhash.Sum64String(name))
		}
	}
	if w.IfAbsent || w.IfVersion != nil {
		sum = chain(chain(sum, 1), uint64(w.GetIfVersion()))
	}
	if w.Condition != nil {
		sum = chain(chain(sum, 2), hashCondition(w.Condition))
	}
	if len(w.Actions) > 0 {
		var actions uint64 // Added, since their order makes no difference.
		for _, a := range w.Actions {
			actions += chain(chain(uint64(a.Op), hashPath(a.Path)), hashOperand(a.Operand))
		}
		sum = chain(chain(sum, 3), actions)
	}
	if w.Upsert {
		sum = chain(sum, 4)
	}
	if w.MayBeAbsent {
		sum = chain(sum, 5)
	}
	return sum
}

func hashCondition(c *api.Condition) uint64 {
	sum := chain(uint64(c.Op), uint64(len(c.Terms)))
	sum = chain(chain(sum, xxhash.Sum64String(c.Field)), hashValue(c.Value))
	for _, term := range c.Terms {
		sum = chain(sum, hashCondition(term))
	}
	for _, o := range c.Operands {
		sum = chain(sum, hashOperand(o))
	}
	return sum
}

func hashOperand(o *api.Operand) uint64 {
	sum := chain(chain(uint64(o.GetOp()), hashValue(o.GetValue())), hashPath(o.GetPath()))
	for _, inner := range o.GetOperands() {
		sum = chain(sum, hashOperand(inner))
	}
	return sum
}

func hashPath(p *api.Path) uint64 {
	sum := xxhash.Sum64String(p.GetDotted())
	for _, s := range p.GetSteps() {
		if sum = chain(sum, xxhash.Sum64String(s.Name)); s.Index != nil {
			sum = chain(sum, uint64(*s.Index))
		}
	}
	return sum
}

// CreatedLabel holds the time at which a table was made through DynamoDB's protocol.
const CreatedLabel = "aws:created_ms"

// AlterFingerprint is Fingerprint for a change to the catalog.
// It leaves out the times that differ between the tries of an SDK for DynamoDB.
func AlterFingerprint(req *api.AlterRequest) uint64 {
	req = req.CloneVT()
	req.SeenVersion, req.IfTable, req.IfTableVersion, req.StrictBuild = 0, 0, 0, false
	if req.Stamped {
		req.RequestMs = 0
		spellAsAtFormat4(req)
	}
	for _, label := range req.GetCreateTable().GetLabels() {
		if label.GetName() == CreatedLabel {
			label.Value = ""
		}
	}
	var where uint64
	if definition := req.GetCreateIndex().GetDefinition(); definition != nil {
		where, definition.Where = hashFields(definition.Where), nil
	}
	encoded, _ := req.MarshalVT() // It fails only for a buffer of the wrong size.
	return chain(xxhash.Sum64(encoded), where)
}

// spellAsAtFormat4 takes out what DynamoDB's protocol adds to a change from data format 5 on. A call's tries may lie on both sides of that.
func spellAsAtFormat4(req *api.AlterRequest) {
	table := req.GetCreateTable()
	for _, x := range append(slices.Clip(table.GetIndexes()), req.GetCreateIndex()) {
		if def := x.GetDefinition(); def != nil {
			def.PlainNames = false
		}
	}
	if table == nil {
		return
	}
	table.Labels = slices.DeleteFunc(table.Labels, func(l *api.Label) bool { return strings.HasPrefix(l.GetName(), PlainNamesLabel) })
	for _, label := range table.Labels {
		if label.GetName() == StreamLabel {
			label.Value = strings.TrimSuffix(strings.TrimSuffix(label.Value, ShortPastMark), LongPastMark)
		}
	}
}

// ValueFingerprint is the same for equal values, in whatever order their maps have their fields.
func ValueFingerprint(v record.Value) uint64 { return hashValue(v) }

// hashFields adds, so that order makes no difference.
func hashFields(doc record.Doc) (sum uint64) {
	for name, v := range doc.All() {
		sum += chain(xxhash.Sum64(name), hashValue(v))
	}
	return sum
}

func hashValue(v record.Value) uint64 {
	sum := uint64(v.Kind())
	switch v.Kind() {
	case record.KindText, record.KindBytes:
		return chain(sum, xxhash.Sum64(v.Raw()))
	case record.KindBool, record.KindNumber:
		canonical, _ := keys.Append(make([]byte, 0, 32), v)
		return chain(sum, xxhash.Sum64(canonical))
	case record.KindMap:
		doc, _ := v.Map()
		return chain(sum, hashFields(doc))
	default: // A list, or null, which has no items.
		for item := range v.Items() {
			sum = chain(sum, hashValue(item))
		}
		return chain(sum, 0)
	}
}

// chain makes one hash of two, in order.
func chain(a, b uint64) uint64 {
	const odd = 0x9E3779B97F4A7C15
	scramble := func(x uint64) uint64 { return bits.RotateLeft64((x+odd)*odd, 29) * odd }
	x := scramble(scramble(a) ^ b)
	return x ^ x>>32
}
