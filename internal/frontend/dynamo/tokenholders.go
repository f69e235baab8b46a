package dynamo

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// A transaction's result is kept with its items, so a call that has the same ClientRequestToken and quite other items would
// not find it. A further part, the token's holder, checks a key that is made from the token. Both calls meet there.
//
// That brings another shard into the transaction. The tokens that SDKs draw need no holder, but look like an application's
// own random ones. journal/features/token-holders.md has the measurements.

// addTokenHolders adds one for each table that is written to.
func (x *transaction) addTokenHolders(req *api.TransactRequest) {
	if x.token == "" || version.Lacks(x.backend.Format(), version.ReusedTokens) {
		return
	}
	null := &api.Operand{Value: record.Null()}
	held, always := map[string]bool{}, expr.Test(api.Condition_EQ, null, null)
	for i, t := range x.tables {
		if held[t.Name] || req.Writes[i].Op == api.WriteRequest_CHECK {
			continue
		}
		held[t.Name] = true
		// An item that has the holder's key holds the token itself.
		if key, short := t.keyOfToken(x.token); !short || !t.hasPartAt(key, req.Writes) {
			req.Writes = append(req.Writes, &api.WriteRequest{Table: t.Name, Op: api.WriteRequest_CHECK, Key: key, Condition: always})
			req.TokenHolders++
		}
	}
}

// keyOfToken returns a key that no item has, unless the table's types make it short. To share it only costs a wait.
func (t table) keyOfToken(token string) (key record.Doc, short bool) {
	digest := sha256.Sum256([]byte("ClientRequestToken " + token))
	for _, name := range t.Key {
		raw, typed := digest[:16], &api.FieldType{}
		if at := slices.IndexFunc(t.Types, func(f *api.FieldType) bool { return f.Field == name }); at >= 0 {
			typed = t.Types[at]
		}
		if typed.Kind == api.FieldType_TEXT {
			raw = hex.AppendEncode(nil, raw)
		}
		if most := int(typed.MaxBytes); most != 0 && most < len(raw) {
			raw, short = raw[:most], true
		}
		switch typed.Kind {
		case api.FieldType_TEXT:
			key = key.With(name, record.Text(string(raw)))
		case api.FieldType_BYTES:
			key = key.With(name, record.Bytes(raw))
		case api.FieldType_NUMBER:
			key = key.With(name, record.Int(int64(binary.BigEndian.Uint64(digest[:]))))
		}
	}
	return key, short
}

func (t table) hasPartAt(key record.Doc, parts []*api.WriteRequest) bool {
	wanted, _ := schema.ExactKey(t.Table, key) // A key that does not fit is refused later.
	return slices.ContainsFunc(parts, func(w *api.WriteRequest) bool {
		has, _ := schema.ExactKey(t.Table, w.Key)
		if w.Op == api.WriteRequest_PUT {
			has, _ = schema.WriteKey(t.Table, &api.WriteRequest{Table: w.Table, Fields: w.Fields})
		}
		return w.Table == t.Name && bytes.Equal(has, wanted)
	})
}
