package schema

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// MaxKeyBytes bounds a record's encoded key.
	MaxKeyBytes = 2 << 10

	maxRemovedFields = 1000
	// scratchBytes holds most keys, which are built on the stack and then copied.
	scratchBytes = 128
)

// Key returns the encoded key of a record.
func Key(table *api.Table, doc record.Doc) ([]byte, error) { return appendKey(nil, table, doc) }

func appendKey(dst []byte, table *api.Table, doc record.Doc) ([]byte, error) {
	key, err := appendFields(make([]byte, 0, scratchBytes), table.Key, doc, exactText)
	if err != nil {
		return nil, within("key", err)
	}
	if err := checkTyped(table.Types, doc); err != nil {
		return nil, within("key", err)
	}
	if most := roomFor(MaxKeyBytes, table.Types); len(key) > most {
		return nil, invalid("the key is too large: its size may be at most %d bytes", most)
	}
	if dst == nil {
		dst = make([]byte, 0, len(key))
	}
	return append(dst, key...), nil
}

// ExactKey checks and encodes a document that has the key fields and no others.
func ExactKey(table *api.Table, key record.Doc) (_ []byte, err error) {
	defer contain.Panic(contain.As(&err))
	return appendExactKey(nil, table, key)
}

func appendExactKey(dst []byte, table *api.Table, key record.Doc) ([]byte, error) {
	if err := checkOnly(table.Key, key); err != nil {
		return nil, within("key", err)
	}
	return appendKey(dst, table, key)
}

// checkOnly checks a document that may have no fields but those named.
func checkOnly(names []string, doc record.Doc) error {
	if err := record.Check(doc); err != nil {
		return err
	}
	for name := range doc.All() {
		if !slices.Contains(names, string(name)) {
			return invalid("unexpected field %.64q: want %q", string(name), names)
		}
	}
	return nil
}

func appendFields(dst []byte, names []string, doc record.Doc, rule textRule) ([]byte, error) {
	for _, name := range names {
		v, ok := doc.Get(name)
		if !ok {
			return nil, invalid("field %q is missing", name)
		}
		var err error
		dst, err = appendValue(dst, v, rule)
		if err != nil {
			return nil, inField(name, err)
		}
	}
	return dst, nil
}

func appendValue(dst []byte, v record.Value, rule textRule) ([]byte, error) {
	if rule != exactText {
		v = fold(v, rule)
	}
	return keys.Append(dst, v)
}

// WriteKey checks all of a write that does not depend on the stored record,
// and returns the encoded key that it is for.
func WriteKey(table *api.Table, w *api.WriteRequest) ([]byte, error) {
	return AppendWriteKey(nil, table, w)
}

// AppendWriteKey is WriteKey, but appends the key to dst.
func AppendWriteKey(dst []byte, table *api.Table, w *api.WriteRequest) (_ []byte, err error) {
	defer contain.Panic(contain.As(&err))
	if err := CheckWrite(w); err != nil {
		return nil, err
	}
	if w.Op == api.WriteRequest_PUT {
		return appendKey(dst, table, w.Fields)
	}
	key, err := appendExactKey(dst, table, w.Key)
	if err == nil && w.Op == api.WriteRequest_UPDATE {
		err = checkKeyStays(table, w)
	}
	return key, err
}

// CheckWrite refuses a write that no table would take.
func CheckWrite(w *api.WriteRequest) (err error) {
	defer contain.Panic(contain.As(&err))
	switch {
	case w == nil:
		return invalid("the write is empty")
	case len(w.ProtoReflect().GetUnknown()) > 0:
		return invalid("the write asks for something that this version of Ledgerline does not know")
	case w.Retry && len(w.RequestId) == 0:
		return invalid("retry needs the request_id of the earlier try")
	case w.Op == api.WriteRequest_CHECK && len(w.Receipt) == 0 || w.MayBeAbsent:
		return invalid("a check and may_be_absent are only for the parts of a transaction")
	case w.IfAbsent && w.IfVersion != nil:
		return invalid("if_absent and if_version cannot both hold: give one")
	case w.Op != api.WriteRequest_UPDATE && (w.Upsert || len(w.Actions) > 0):
		return invalid("only an update takes actions or upsert")
	}
	if err := expr.CheckCondition(w.Condition); err != nil {
		return within("condition", err)
	}
	if len(w.RequestId) > 0 {
		if _, err := ParseRequestID(w.RequestId); err != nil {
			return err
		}
	}
	if len(w.Receipt) > 0 {
		return checkReceipt(w)
	}
	switch w.Op {
	case api.WriteRequest_PUT:
		if len(w.Key)+len(w.Remove) > 0 {
			return invalid("a put takes a record, and no key or remove")
		}
		if err := record.Check(w.Fields); err != nil {
			return within("record", err)
		}
		return nil
	case api.WriteRequest_UPDATE:
		return checkUpdate(w)
	case api.WriteRequest_DELETE:
		if len(w.Fields)+len(w.Remove) > 0 {
			return invalid("a delete takes a key, and no fields or remove")
		}
		return nil
	default:
		return invalid("unknown op %d", w.Op)
	}
}

// checkKeyStays allows setting a key field to what it is, so that a caller can pass a whole struct.
func checkKeyStays(table *api.Table, w *api.WriteRequest) error {
	for _, name := range table.Key {
		was, _ := record.Doc(w.Key).Get(name)
		if v, ok := record.Doc(w.Fields).Get(name); ok && !sameKey(v, was) || slices.Contains(w.Remove, name) || actsOn(w.Actions, name) {
			return api.Errorf(api.Error_INVALID, "an update cannot change or remove the key field %q: put a new record and delete this one", name).Because(api.Error_CHANGES_KEY)
		}
	}
	return nil
}

// actsOn reports whether an action's path is a key field. One that goes on inside it can only fail, for that is no map or list.
func actsOn(actions []*api.Action, field string) bool {
	return slices.ContainsFunc(actions, func(a *api.Action) bool {
		return a.Path.Dotted == field || a.Path.Dotted == "" && a.Path.Steps[0].Name == field
	})
}

func checkUpdate(w *api.WriteRequest) error {
	if err := expr.CheckActions(w.Actions); err != nil {
		return within("actions", err)
	}
	set := record.Doc(w.Fields)
	if err := record.Check(set); err != nil {
		return within("set", err)
	}
	if len(w.Remove) == 0 {
		return nil
	}
	if len(w.Remove) > maxRemovedFields {
		return invalid("remove may name at most %d fields", maxRemovedFields)
	}
	removed := slices.Sorted(slices.Values(w.Remove))
	for name := range set.All() {
		if _, both := slices.BinarySearch(removed, string(name)); both {
			return invalid("field %.64q is in both set and remove", string(name))
		}
	}
	return nil
}

func sameKey(a, b record.Value) bool {
	x, errX := keys.Append(nil, a)
	y, errY := keys.Append(nil, b)
	return errX == nil && errY == nil && bytes.Equal(x, y)
}
