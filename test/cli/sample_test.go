package cli_test

import (
	"fmt"
	"strings"
)

func samples(s shell) {
	var orders strings.Builder
	for id := range 3000 {
		status := "closed"
		if id >= 2700 {
			status = "open"
		}
		fmt.Fprintf(&orders, `{"id":%d,"shop":%d,"at":%d,"status":%q,"lines":[{"sku":"a"}]}`+"\n", id, id%7, id, status)
	}
	s.write("in.jsonl", orders.String())
	s.ok("table create sampled --shards 4", ``)
	s.ok("import sampled in.jsonl", `Imported 3,000 records`)

	const byShop = "index create sampled by_shop --shards 1 --partition shop --sort at"
	s.fails(byShop+" --type at=text", `sampled records do not fit.*--skip-sample.*\{"id":\d+\}: [^\n]*"at"[^\n]*text`)
	s.fails("index create sampled by_sku --partition lines.sku", `sampled records do not fit.*a list`)
	s.fails(byShop+" --type at=text --dry-run", `all 3,000.*of another type +3,000.*DOES NOT FIT.*would be refused`)
	s.fails("index create sampled by_shop --partition shop --unique --dry-run", `duplicates +2,993.*would fail`)
	s.ok(byShop+" --where status=open --dry-run", `all 3,000.*entries +300\n.*kB`)
	s.ok(byShop+" --where status=opne --dry-run", `No record that was read`)
	s.fails("index create missing by_shop --partition shop --dry-run", `missing`)
	s.fails("index show sampled by_shop", `by_shop`)
	s.ok("put sampled id=-1 shop=1 at=5", ``)

	s.ok(byShop+" --type at=text --skip-sample", `is ready`)
	s.ok(byShop+" --type at=text", `is ready`) // To repeat it is to watch it.
	s.fails("put sampled id=-2 shop=1 at=5", `must be text`)
}
