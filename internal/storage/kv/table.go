package kv

import "google.golang.org/protobuf/encoding/protowire"

// Table is a sorted table as it travels between replicas: pairs whose keys rise, with each key and value behind its
// length. An empty value deletes its key. It is made once, away from any lane, and every replica ingests it whole.
//
// It is not one of Pebble's files. Those have the id of a space in each key, and that differs from replica to replica.
type Table []byte

// With adds a pair, whose key must be above all others. It appends as append does.
func (t Table) With(key, value []byte) Table {
	return protowire.AppendBytes(protowire.AppendBytes(t, key), value)
}

// First returns the first pair of a table that is not empty, and the rest. All three share its memory.
func (t Table) First() (key, value []byte, rest Table) {
	key, n := protowire.ConsumeBytes(t)
	value, m := protowire.ConsumeBytes(t[n:])
	return key, value, t[n+m:]
}

// All yields the pairs in order.
func (t Table) All(yield func(key, value []byte) bool) {
	for more := true; more && len(t) > 0; {
		var key, value []byte
		key, value, t = t.First()
		more = yield(key, value)
	}
}
