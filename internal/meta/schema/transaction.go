package schema

import (
	"bytes"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
)

// MaxTransactionBytes bounds what a transaction reads or logs at one shard, and the records in its answer.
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

// PlaceWrites checks all of a transaction that does not depend on the stored records, and finds each of those.
func PlaceWrites(tables Tables, req *api.TransactRequest) ([]Place, *api.Error) {
	if err := checkRequestID(req.RequestId, req.Retry); err != nil {
		return nil, asRefusal(err)
	}
	if len(req.ProtoReflect().GetUnknown()) > 0 {
		const text = "the transaction asks for something that this version of Ledgerline does not know"
		return nil, api.Errorf(api.Error_INVALID, text)
	}
	var nodes Nodes
	return placeAll(tables, req.Writes, func(table *api.Table, w *api.WriteRequest) ([]byte, error) {
		key, err := partKey(table, w)
		if err != nil {
			return nil, err
		}
		return key, nodes.Add(w)
	})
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
	return placeAll(tables, req.Gets, func(table *api.Table, get *api.GetRequest) ([]byte, error) {
		return ExactKey(table, get.Key)
	})
}

func placeAll[Part interface{ GetTable() string }](
	tables Tables, parts []Part, keyOf func(*api.Table, Part) ([]byte, error),
) ([]Place, *api.Error) {
	if refusal := CheckParts(len(parts)); refusal != nil {
		return nil, refusal
	}
	places := make([]Place, len(parts))
	for i, part := range parts {
		table, refusal := tables(part.GetTable())
		if refusal != nil {
			return nil, refusal.OfPart(i)
		}
		key, err := keyOf(table, part)
		if err != nil {
			return nil, asRefusal(err).OfPart(i)
		}
		for j, earlier := range places[:i] {
			if earlier.Table == table && bytes.Equal(earlier.Key, key) {
				const text = "part %d has the same key; a transaction may name a record only once"
				return nil, api.Errorf(api.Error_INVALID, text, j).Because(api.Error_KEY_TWICE).OfPart(i)
			}
		}
		places[i] = Place{table, key, RecordShard(table, key)}
	}
	return places, nil
}

// partKey is WriteKey for a part of a transaction.
func partKey(table *api.Table, w *api.WriteRequest) ([]byte, error) {
	switch {
	case len(w.RequestId) > 0 || w.Retry || w.Stamped:
		return nil, invalid("request_id and retry belong to the whole transaction, and not to a part")
	case w.Op != api.WriteRequest_CHECK && !w.MayBeAbsent:
		return WriteKey(table, w)
	case w.Op != api.WriteRequest_CHECK:
	case len(w.Fields)+len(w.Remove)+len(w.Actions) > 0 || w.Upsert || w.ReturnOld || w.ReturnRecord:
		return nil, invalid("a check takes a key and conditions, and neither changes nor returns the record")
	case w.Condition == nil && w.IfVersion == nil && !w.IfAbsent:
		return nil, invalid("a check needs a condition, if_version or if_absent")
	}
	// The rest is checked as that of a single write. A check has the form of a conditional delete.
	alike := w.CloneVT()
	if alike.MayBeAbsent = false; w.Op == api.WriteRequest_CHECK {
		alike.Op = api.WriteRequest_DELETE
	}
	return WriteKey(table, alike)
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
	sum := uint64(len(req.Writes))
	for _, w := range req.Writes {
		sum = chain(chain(sum, xxhash.Sum64String(w.Table)), Fingerprint(w))
	}
	return sum
}
