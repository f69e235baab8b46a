package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func eachOf(field string, shards uint32) *api.IndexDefinition {
	return &api.IndexDefinition{Partition: []string{field}, Each: field, Shards: shards}
}

func uniqueEmails(shards uint32) *api.IndexDefinition {
	def := eachOf("emails", shards)
	def.Unique = true
	return def
}

func TestNoElementThatHasLeftIsShownWhileItsChangeIsOnTheWay(t *testing.T) {
	s := begin(t)
	s.put("ann", `"tags":["a","b","c"]`).succeeds()
	tags := s.ready(eachOf("tags", 1))
	tags.lookUp("b").shows("ann")
	s.Hold(changes)
	s.put("ann", `"tags":["c"]`).succeeds()
	tags.lookUp("a").shows()
	tags.lookUp("b").shows()
	tags.lookUp("c").shows("ann")
}

func TestEachElementKeepsItsOwnBucket(t *testing.T) {
	s := begin(t)
	x := s.ready(eachOf("merchant", 4))
	x.spread(4).succeeds()
	s.Run(time.Second)
	ids, second := words("a b c d e f g h"), &api.QueryRequest{Match: doc(`"merchant":2`)}
	putAll := func(fields string) {
		for _, id := range ids {
			s.put(id, "%s", fields).succeeds()
		}
		s.Run(time.Second)
	}
	putAll(`"merchant":[1,2]`)
	putAll(`"merchant":[1,2],"note":1`)
	x.list().shows(ids...)
	x.query(second).shows(ids...)
	s.expect(x.entries()[0] < 2*len(ids), "nothing was spread: %v", x.entries())
	putAll(`"merchant":[]`)
	x.list().shows()
	x.query(second).shows()
}

func TestAListThatIsRefusedForOneEmailKeepsNoneOfTheOthers(t *testing.T) {
	s := begin(t)
	emails := s.ready(uniqueEmails(4))
	s.put("ann", `"emails":["z","z"]`).succeeds()
	s.put("bob", `"emails":["z","a","b"]`).gets(api.Error_DUPLICATE)
	emails.lookUp("a").shows()
	s.put("cat", `"emails":["a","b"]`).succeeds()
	emails.lookUp("b").shows("cat")
	emails.lookUp("z").shows("ann")
}

func TestListsInOppositeOrdersDoNotWaitForEachOther(t *testing.T) {
	s := begin(t)
	s.ready(uniqueEmails(4))
	ann, bob := s.put("ann", `"emails":["a","b","c","d"]`), s.put("bob", `"emails":["d","c","b","a"]`)
	s.expect(ann.code()+bob.code() == api.Error_DUPLICATE, "they got %v and %v", ann.code(), bob.code())
}

func TestAnElementThatMovesInATransactionAlwaysHasAnOwner(t *testing.T) {
	s := begin(t)
	emails := s.ready(uniqueEmails(4))
	s.put("ann", `"emails":["a","work"]`).succeeds()
	s.put("bob", `"emails":["b"]`).succeeds()
	both := s.transact("ann", 1, putOf("ann", `"emails":["a","new"]`), putOf("bob", `"emails":["b","new"]`))
	s.expect(both.gets(api.Error_DUPLICATE).reply.Error.Index == "emails", "the refusal does not name its index")
	s.Run(tick) // Bob stays latched until the news of that refusal has reached his shard.

	held := s.Hold(sent(resolution))
	move := s.transact("ann", 2, putOf("ann", `"emails":["a"]`), putOf("bob", `"emails":["b","work"]`))
	s.Run(tick)
	s.expect(s.get("ann").succeeds().reply.GetGet().Version > 1, "the move has not been decided")
	login, rival := emails.lookUp("work").waits(moment), s.put("cat", `"emails":["work"]`).waits(moment)
	held.Release()
	login.shows("bob")
	rival.gets(api.Error_DUPLICATE)
	move.succeeds()
	emails.lookUp("a").shows("ann")
}

func TestAScanHasARecordOnceUnderEachElement(t *testing.T) {
	s := begin(t)
	tags := s.ready(eachOf("tags", 2))
	s.put("ann", `"tags":[1,2,3,4,5,6,6]`).succeeds()
	s.Run(time.Second)
	for _, checked := range []bool{false, true} {
		var keys [][]byte
		for _, r := range tags.Ranges {
			scan := &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{Full: checked}}}
			keys = append(keys, s.submit(s.Shard(r.Shard), scan).succeeds().reply.GetScan().Keys...)
		}
		s.expect(len(keys) == 6, "with full %v, the scan has %q", checked, keys)
	}
}

func TestAFilteredExactScanOfLongListsStopsEarly(t *testing.T) {
	s := begin(t)
	var tags []string
	for i := range schema.MaxElements {
		tags = append(tags, fmt.Sprint(i))
	}
	for _, id := range s.neighbours("ann", 100) {
		s.put(id, `"tags":[%s]`, strings.Join(tags, ",")).succeeds()
	}
	x, none := s.ready(eachOf("tags", 1)), &api.Condition{Field: "n", Op: api.Condition_EQ, Value: record.Int(1)}
	scan := &api.ScanRequest{Index: x.Name, RowsOf: schema.NewIndex(s.table, x.Definition).RowsIdentity(), Filter: none}
	pages := 0
	for ; pages == 0 || len(scan.Cursor) > 0; pages++ {
		page := s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Scan{Scan: scan}}).succeeds().reply.GetScan()
		s.expect(len(page.Records) == 0, "the filter passes %d rows", len(page.Records))
		scan.Cursor = page.Cursor
	}
	s.expect(pages == 13, "25,600 entries were made in %d turns, and a turn may make 2,048", pages)
}
