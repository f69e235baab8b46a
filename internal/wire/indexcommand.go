package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
)

// AppendWithFeed serializes a command onto dst, and gives it a feed that has been serialized already.
func AppendWithFeed(dst []byte, c *IndexCommand, feed []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(Append(dst, c), 2, protowire.BytesType), feed)
}

// IndexCommandDecoder decodes one command after another into the same memory. Every replica of an index shard
// decodes a command for each change, and the generated code alone would make five objects for it.
type IndexCommandDecoder struct {
	command IndexCommand
	feeds   FeedDecoder
}

// Reset lets go of the last command.
func (d *IndexCommandDecoder) Reset() {
	d.command = IndexCommand{}
	d.feeds.Reset()
}

// Decode is MustDecode, in the manner of reuse.go. The command's feed is valid until the next call.
func (d *IndexCommandDecoder) Decode(data []byte) *IndexCommand {
	c, f := &d.command, fieldReader{data: data}
	for *c = (IndexCommand{}); f.next(); {
		switch f.number {
		case 1:
			c.Source = uint32(f.value)
		case 2:
			c.Feed = d.feeds.Decode(f.bytes())
		default:
			f.mergeInto(c)
		}
	}
	return c
}

// A decoder keeps room for up to so many mutations. Only a fetch after a pause brings more.
const keptMutations = 64

// FeedDecoder does the same for feeds. The zero value is ready.
type FeedDecoder struct {
	feed      Feed
	resolved  Attempt
	list      [keptMutations]*Mutation
	mutations []*mutationWithAttempt
}

type mutationWithAttempt struct {
	Mutation
	attempt Attempt
}

// Reset lets go of all that has been decoded.
func (d *FeedDecoder) Reset() {
	d.feed = Feed{}
	for _, m := range d.mutations {
		m.Mutation = Mutation{}
	}
}

// Decode returns a feed that points into the data, and is valid until the next call.
func (d *FeedDecoder) Decode(data []byte) *Feed {
	feed, f := &d.feed, fieldReader{data: data}
	for *feed = (Feed{Mutations: d.list[:0]}); f.next(); {
		switch f.number {
		case 1:
			feed.After = api.LSN(f.value)
		case 2:
			feed.Through = api.LSN(f.value)
		case 3:
			if len(feed.Mutations) >= keptMutations {
				f.mergeInto(feed)
				continue
			}
			if len(feed.Mutations) == len(d.mutations) {
				d.mutations = append(d.mutations, &mutationWithAttempt{})
			}
			kept := d.mutations[len(feed.Mutations)]
			kept.Mutation, kept.attempt = Mutation{}, Attempt{}
			decodeMutation(&kept.Mutation, &kept.attempt, f.bytes())
			feed.Mutations = append(feed.Mutations, &kept.Mutation)
		case 4:
			d.resolved, feed.Resolved = Attempt{}, &d.resolved
			decodeAttempt(feed.Resolved, f.bytes())
		default:
			f.mergeInto(feed)
		}
	}
	return feed
}
