package wire

import "github.com/ledgerline/ledgerline/api"

// A decoder keeps room for so many mutations. Only a fetch after a pause brings more.
const keptMutations = 8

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

// Decode is MustDecode, in the manner of reuse.go. The command's feed is valid until the next call.
func (d *IndexCommandDecoder) Decode(data []byte) *IndexCommand {
	c, f := &d.command, fieldReader{rest: data}
	for *c = (IndexCommand{}); f.next(); {
		switch f.number {
		case 1:
			c.Source = uint32(f.value)
		case 2:
			c.Feed = d.decodeFeed(f.bytes)
		default:
			f.mergeInto(c)
		}
	}
	return c
}

func (d *IndexCommandDecoder) decodeFeed(data []byte) *Feed {
	feed, f := &d.feed, fieldReader{rest: data}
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
			kept := &d.mutations[len(feed.Mutations)]
			kept.Mutation, kept.attempt = Mutation{}, Attempt{}
			decodeMutation(&kept.Mutation, &kept.attempt, f.bytes)
			feed.Mutations = append(feed.Mutations, &kept.Mutation)
		case 4:
			d.resolved, feed.Resolved = Attempt{}, &d.resolved
			decodeAttempt(feed.Resolved, f.bytes)
		default:
			f.mergeInto(feed)
		}
	}
	return feed
}
