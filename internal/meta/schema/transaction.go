package schema

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
)

// MaxTransactionBytes bounds the records that a transactional get returns.
// Before data format 5 it also bounds what a transaction reads or logs at one shard.
const MaxTransactionBytes = 6 << 20

// maxTransactionNodes bounds the trees of all its parts together, so that a node decodes any request that keeps to it.
const maxTransactionNodes = 10_000

// Place is where the record of one part of a transaction lies.
type Place struct {
	Table *api.Table
	// Key is encoded.
	Key   []byte
	Shard api.ShardID
}

// Tables finds a table by its name, or says why it cannot be used.
type Tables func(name string) (*api.Table, *api.Error)

// CheckParts refuses a transaction that has no part, or too many. The first part that is too many is the one named.
func CheckParts(count int) *api.Error {
	switch {
	case count == 0:
		return api.Errorf(api.Error_INVALID, "the transaction is empty: give it at least one part")
	case count > api.MaxTransaction:
		const text = "a transaction may have at most %d parts, and this has %d"
		return api.Errorf(api.Error_INVALID, text, api.MaxTransaction, count).OfPart(api.MaxTransaction)
	}
	return nil
}

// CheckWriteParts is CheckParts for writes. A token's holders come on top, but at most one for each other part.
func CheckWriteParts(req *api.TransactRequest) *api.Error {
	if own := len(ownWrites(req)); int(req.GetTokenHolders()) <= own {
		return CheckParts(own)
	}
	return CheckParts(len(req.Writes))
}

// PlaceWrites checks all of a transaction that does not depend on the stored records, and finds each of those.
func PlaceWrites(tables Tables, req *api.TransactRequest) ([]Place, *api.Error) {
	if refusal := cmp.Or(checkWhole(req), CheckWriteParts(req)); refusal != nil {
		return nil, refusal
	}
	var nodes Nodes
	return placeAll(tables, req.Writes, func(table *api.Table, w *api.WriteRequest) ([]byte, error) {
		single, err := asSingleWrite(w)
		if err != nil {
			return nil, err
		}
		key, err := WriteKey(table, single)
		if err != nil {
			return nil, err
		}
		return key, nodes.Add(w)
	})
}

// CheckTransaction refuses a transaction that no tables would take.
func CheckTransaction(req *api.TransactRequest) *api.Error {
	if refusal := cmp.Or(checkWhole(req), CheckWriteParts(req)); refusal != nil {
		return refusal
	}
	var nodes Nodes
	for i, w := range req.Writes {
		single, err := asSingleWrite(w)
		if err == nil {
			err = CheckWrite(single)
		}
		if err == nil {
			err = nodes.Add(w)
		}
		if err != nil {
			return asRefusal(err).OfPart(i)
		}
		// Which fields of a put are its key depends on the table.
		twin := func(other *api.WriteRequest) bool {
			return other.Table == w.Table && bytes.Equal(other.Key, w.Key) && (len(w.Key) > 0 || bytes.Equal(other.Fields, w.Fields))
		}
		if earlier := slices.IndexFunc(req.Writes[:i], twin); earlier >= 0 {
			return keyTwice(earlier).OfPart(i)
		}
	}
	return nil
}

func checkWhole(req *api.TransactRequest) *api.Error {
	if err := checkRequestID(req.RequestId, req.Retry); err != nil {
		return asRefusal(err)
	}
	if holders := req.Writes[len(ownWrites(req)):]; len(holders) != int(req.TokenHolders) ||
		slices.ContainsFunc(holders, func(w *api.WriteRequest) bool { return w.GetOp() != api.WriteRequest_CHECK }) {
		return api.Errorf(api.Error_INVALID, "token_holders may count only checks at the end of the transaction")
	}
	if len(req.ProtoReflect().GetUnknown()) > 0 {
		return api.Errorf(api.Error_INVALID, "the transaction asks for something that this version of Ledgerline does not know")
	}
	return nil
}

// ownWrites returns the parts by which a transaction is told from another under the same request id.
func ownWrites(req *api.TransactRequest) []*api.WriteRequest {
	return req.Writes[:max(len(req.Writes)-int(req.TokenHolders), 0)]
}

func keyTwice(earlier int) *api.Error {
	const text = "part %d has the same key; a transaction may name a record only once"
	return api.Errorf(api.Error_INVALID, text, earlier).Because(api.Error_KEY_TWICE)
}

// Nodes counts the terms, operands and steps of a transaction.
type Nodes int

// Add counts those of a part, and refuses it if they are then too many.
func (n *Nodes) Add(w *api.WriteRequest) error {
	if *n += Nodes(expr.Nodes(w.Condition, w.Actions) + len(w.Remove)); *n <= maxTransactionNodes {
		return nil
	}
	const text = "with this part the transaction's conditions and updates pass %d terms, operands and steps"
	return api.Errorf(api.Error_INVALID, text, maxTransactionNodes).Because(api.Error_TRANSACTION_TOO_LARGE)
}

// PlaceGets is PlaceWrites for a transactional get.
func PlaceGets(tables Tables, req *api.TransactGetRequest) ([]Place, *api.Error) {
	if refusal := CheckParts(len(req.Gets)); refusal != nil {
		return nil, refusal
	}
	return placeAll(tables, req.Gets, func(table *api.Table, get *api.GetRequest) ([]byte, error) {
		return ExactKey(table, get.Key)
	})
}

func placeAll[Part interface{ GetTable() string }](
	tables Tables, parts []Part, keyOf func(*api.Table, Part) ([]byte, error),
) ([]Place, *api.Error) {
	places, hashes := make([]Place, len(parts)), make([]uint64, len(parts))
	for i, part := range parts {
		table, refusal := tables(part.GetTable())
		if refusal != nil {
			return nil, refusal.OfPart(i)
		}
		key, err := keyOf(table, part)
		if err != nil {
			return nil, asRefusal(err).OfPart(i)
		}
		hashes[i] = Hash(key)
		for j, earlier := range places[:i] {
			if earlier.Table == table && bytes.Equal(earlier.Key, key) {
				return nil, keyTwice(j).OfPart(i)
			}
			// The two results would be filed as one. It takes keys that were made to collide.
			if earlier.Table == table && hashes[j] == hashes[i] {
				return nil, api.Errorf(api.Error_INVALID, "its key has the same 64-bit hash as that of part %d", j).OfPart(i)
			}
		}
		places[i] = Place{table, key, RecordShard(table, key)}
	}
	return places, nil
}

// asSingleWrite checks what is special to a part of a transaction, and returns a write that has the rest.
func asSingleWrite(w *api.WriteRequest) (*api.WriteRequest, error) {
	switch {
	case w == nil:
		return nil, invalid("the write is empty")
	case len(w.RequestId)+len(w.Receipt) > 0 || w.Retry || w.Stamped:
		return nil, invalid("request_id and retry belong to the whole transaction, and not to a part")
	case w.Op != api.WriteRequest_CHECK && !w.MayBeAbsent:
		return w, nil
	case w.Op != api.WriteRequest_CHECK:
	case len(w.Fields)+len(w.Remove)+len(w.Actions) > 0 || w.Upsert || w.ReturnOld || w.ReturnRecord:
		return nil, invalid("a check takes a key and conditions, and neither changes nor returns the record")
	case w.Condition == nil && w.IfVersion == nil && !w.IfAbsent:
		return nil, invalid("a check needs a condition, if_version or if_absent")
	}
	// A check has the form of a conditional delete.
	alike := w.CloneVT()
	if alike.MayBeAbsent = false; w.Op == api.WriteRequest_CHECK {
		alike.Op = api.WriteRequest_DELETE
	}
	return alike, nil
}

func checkRequestID(id []byte, retry bool) (err error) {
	switch {
	case len(id) > 0:
		_, err = ParseRequestID(id)
	case retry:
		err = invalid("retry needs the request_id of the earlier try")
	}
	return err
}

func asRefusal(err error) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	return api.Errorf(api.Error_INVALID, "%v", err)
}

// TransactionFingerprint is Fingerprint for a checked transaction. It differs from that of any single write.
func TransactionFingerprint(req *api.TransactRequest) uint64 {
	sum := uint64(len(ownWrites(req)))
	for _, w := range ownWrites(req) {
		sum = chain(chain(sum, xxhash.Sum64String(w.Table)), Fingerprint(w))
	}
	return sum
}
