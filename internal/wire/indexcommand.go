package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	commandsFeed, feedsMutations protowire.Number = 2, 3
	// A decoder keeps room for so many mutations. Only a fetch after a pause brings more.
	keptMutations = 8
)

// IndexCommandDecoder decodes one command after another into the same memory. Every replica of an index shard
// decodes a command for each change, and the generated code alone would make five objects for it.
type IndexCommandDecoder struct {
	command   IndexCommand
	feed      Feed
	resolved  Attempt
	list      [keptMutations]*Mutation
	mutations [keptMutations]struct {
		Mutation
		attempt Attempt
	}
}

// Decode is MustDecode. The command's feed is valid until the next call. An attempt that it lacks is zero, and not nil.
func (d *IndexCommandDecoder) Decode(data []byte) *IndexCommand {
	d.command = IndexCommand{}
	decodeExcept(&d.command, data, commandsFeed, func(feed []byte) {
		d.resolved, d.feed = Attempt{}, Feed{Resolved: &d.resolved, Mutations: d.list[:0]}
		d.command.Feed = &d.feed
		decodeExcept(&d.feed, feed, feedsMutations, d.addMutation)
	})
	mustBeKnown(&d.command, data)
	return &d.command
}

func (d *IndexCommandDecoder) addMutation(data []byte) {
	var m *Mutation
	if n := len(d.feed.Mutations); n < keptMutations {
		kept := &d.mutations[n]
		kept.attempt, kept.Mutation = Attempt{}, Mutation{Attempt: &kept.attempt}
		m = &kept.Mutation
	} else {
		m = &Mutation{}
	}
	MustReread(m, data)
	d.feed.Mutations = append(d.feed.Mutations, m)
}

// decodeExcept decodes a message, but for one field of nested messages. It gives each of those to a function instead.
func decodeExcept(m Decodable, data []byte, field protowire.Number, nested func([]byte)) {
	for at := 0; at < len(data); {
		number, kind, n := protowire.ConsumeTag(data[at:])
		size := protowire.ConsumeFieldValue(number, kind, data[at+max(n, 0):])
		switch {
		case n < 0 || size < 0:
			panic(fmt.Sprintf("stored %T does not decode", m))
		case number != field || kind != protowire.BytesType:
			at += n + size
		default:
			MustReread(m, data[:at])
			value, _ := protowire.ConsumeBytes(data[at+n:])
			nested(value)
			data, at = data[at+n+size:], 0
		}
	}
	MustReread(m, data)
}
