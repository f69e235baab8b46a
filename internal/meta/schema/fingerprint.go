package schema

import (
	"math/bits"
	"slices"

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
	return sum
}

// AlterFingerprint is Fingerprint for a change to the catalog.
func AlterFingerprint(req *api.AlterRequest) uint64 {
	req = req.CloneVT()
	req.SeenVersion = 0
	var where uint64
	if definition := req.GetCreateIndex().GetDefinition(); definition != nil {
		where, definition.Where = hashFields(definition.Where), nil
	}
	encoded, _ := req.MarshalVT() // It fails only for a buffer of the wrong size.
	return chain(xxhash.Sum64(encoded), where)
}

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
