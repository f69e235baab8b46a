package cli_test

import (
	"os"
)

func lists(s shell) {
	const create = "index create members emails --partition emails --each emails --unique --shards 1"
	s.ok("table create members --shards 1", ``)
	s.ok(`put members {"id":1,"emails":["a","b"]}`, ``)
	s.ok(`put members {"id":2,"emails":["b","c"]}`, ``)
	s.fails(create, `\(1 shared value\)`)

	// The command drops its temporary index even if nobody reads what it prints.
	unread, out, err := os.Pipe()
	if err != nil {
		s.Fatal(err)
	}
	unread.Close()
	defer out.Close()
	listing := s.command("index duplicates members emails")
	listing.Stdout = out
	if err := listing.Run(); err != nil {
		s.Errorf("the listing ended with %v", err)
	}
	s.fails("index show members emails.duplicates", `not_found`)

	s.ok(`put members {"id":2,"emails":["c"]}`, ``)
	s.ok(create, `is ready`)
	s.ok("index verify members emails", `3 entries and 2 records: no drift`)
	s.ok("index duplicates members emails", `\(0 shared values\)`)
}
