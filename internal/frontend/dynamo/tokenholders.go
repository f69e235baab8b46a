package dynamo

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// A transaction's result is kept with its items, so a call that has the same ClientRequestToken and quite other items would
// not find it. A further part, the token's holder, checks a key that is made from the token. Both calls meet there.
//
// That brings another shard into the transaction. The tokens that SDKs draw need no holder, but look like an application's
// own random ones. journal/features/token-holders.md has the measurements.

// addTokenHolders adds one for each table that is written to, as far as the transaction has room for parts.
func (x *transaction) addTokenHolders(req *api.TransactRequest) {
	if x.token == "" || version.Lacks(x.backend.Format(), version.ReusedTokens) {
		return
	}
	null := &api.Operand{Value: record.Null()}
	held, always := map[string]bool{}, expr.Test(api.Condition_EQ, null, null)
	for i, t := range x.tables {
		if held[t.Name] || req.Writes[i].Op == api.WriteRequest_CHECK || len(req.Writes) >= api.MaxTransaction {
			continue
		}
		held[t.Name] = true
		if key := t.keyOfToken(x.token); key != nil {
			req.Writes = append(req.Writes, &api.WriteRequest{Table: t.Name, Op: api.WriteRequest_CHECK, Key: key, Condition: always})
			req.TokenHolders++
		}
	}
}

// keyOfToken returns a key that no item has, or nil if the table's key has too few values for that.
func (t table) keyOfToken(token string) (key record.Doc) {
	digest, roomy := sha256.Sum256([]byte("ClientRequestToken "+token)), false
	for _, name := range t.Key {
		value := record.Bool(false)
		switch t.keySchema().typeOf(name) {
		case "", "S":
			value, roomy = record.Text(hex.EncodeToString(digest[:16])), true
		case "B":
			value, roomy = record.Bytes(digest[:16]), true
		case "N":
			value, roomy = record.Int(int64(binary.BigEndian.Uint64(digest[:]))), true
		}
		key = key.With(name, value)
	}
	if !roomy {
		return nil
	}
	return key
}
