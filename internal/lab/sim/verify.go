package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// verifyIndexes compares each ready index with its table, entry by entry. Package verify runs goroutines, so it cannot
// run here, but this makes the same calls of the shards: Expect and Inspect, each both as a scan and by key.
// A try that was held up may still write meanwhile, so a difference counts only if it stays.
func (w *world) verifyIndexes() {
	c := w.newClient("verifier")
	c.timeout = 4 * time.Second
	for _, t := range w.view.Tables() {
		for _, x := range t.Indexes {
			for deadline := w.now + settleTimeout; x.State == api.Index_READY && w.err == nil; w.sleep(pollInterval) {
				err := c.verify(t, x)
				if err == nil || w.view.Shard(x.Ranges[0].Shard) == nil {
					break
				}
				if w.now > deadline {
					w.fail("index %s does not verify: %v", x.Name, err)
				}
			}
		}
	}
}

// digests holds the hash of some entries' fields, by their shard and key.
type digests map[place]uint64

type place struct {
	shard api.ShardID
	key   string
}

func (d digests) add(entries ...*wire.Digest) {
	for _, e := range entries {
		d[place{e.Shard, string(e.Key)}] = e.Fields
	}
}

func (c *client) verify(t *api.Table, x *api.Index) error {
	want, have := digests{}, digests{}
	for _, r := range t.Ranges {
		for from, more := []byte(nil), true; more; more = len(from) > 0 {
			reply, err := c.ask(r.Shard, &wire.Request{Op: &wire.Request_Expect{Expect: &wire.Expect{Build: x.Build, From: from}}})
			if err != nil {
				return err
			}
			records := slices.DeleteFunc(reply.GetExpect().Records, func(e *wire.Expected) bool { return e.Entry == nil })
			for _, record := range records {
				want.add(record.Entries()...)
			}
			if len(records) > 0 {
				if err := c.verifyRecord(x, r.Shard, oneOf(c.schedule, records...)); err != nil {
					return err
				}
			}
			from = reply.GetExpect().Next
		}
	}
	held := map[string]bool{}
	for _, r := range x.Ranges {
		for from, more := []byte(nil), true; more; more = len(from) > 0 {
			reply, err := c.ask(r.Shard, &wire.Request{Op: &wire.Request_Inspect{Inspect: &wire.Inspect{From: from}}})
			if err != nil {
				return err
			}
			have.add(reply.GetInspect().Entries...)
			for _, e := range reply.GetInspect().Entries {
				value := string(e.Key[:e.RecordAt])
				if x.Definition.Unique && held[value] {
					return fmt.Errorf("it is ready, and has two entries for %q", value)
				}
				held[value] = true
			}
			from = reply.GetInspect().Next
		}
	}
	if !maps.Equal(want, have) {
		return fmt.Errorf("its %d entries are not the %d that its table calls for", len(have), len(want))
	}
	return nil
}

// verifyRecord reads one record, and then its entry as of the same LSN.
func (c *client) verifyRecord(x *api.Index, source api.ShardID, record *wire.Expected) error {
	read, err := c.ask(source, &wire.Request{Op: &wire.Request_Expect{Expect: &wire.Expect{Build: x.Build, Keys: [][]byte{record.Key}}}})
	if err != nil {
		return err
	}
	want := read.GetExpect().Records[0].Entry
	if want == nil {
		return nil // It has just been changed.
	}
	found, err := c.ask(want.Shard, &wire.Request{Op: &wire.Request_Inspect{Inspect: &wire.Inspect{Keys: [][]byte{want.Key}, Source: source, Lsn: read.GetExpect().Lsn}}})
	if err != nil {
		return err
	}
	if have := found.GetInspect().Entries; len(have) != 1 || have[0].Fields != want.Fields {
		return fmt.Errorf("record %q has the entries %v", record.Key, have)
	}
	return nil
}

// ask makes a call, and runs the world until it is answered.
func (c *client) ask(shard api.ShardID, req *wire.Request) (reply *wire.Reply, err error) {
	answered := false
	c.call(shard, req, func(_ history.Call, r *wire.Reply, e error) { reply, err, answered = r, e, true })
	if !c.await("a shard to answer its verifier", func() bool { return answered }) {
		return nil, c.err
	}
	return reply, err
}
