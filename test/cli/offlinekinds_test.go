package cli_test

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func TestTwoCSVFilesGiveAnOfflineTablesColumnOneKind(t *testing.T) {
	t.Parallel()
	s := newShell(t, localtest.Start(t, local.Config{Nodes: 1}))
	s.write("east.csv", "id,postcode,staff\n1,01067,3\n")
	s.write("west.csv", "id,postcode,staff\n2,50667,4\n")
	s.write("north.csv", "id,postcode,staff\n3,20095,few\n")
	s.ok("table create shops --shards 4 --offline", "")
	s.ok("import shops east.csv", "")
	s.ok("import shops west.csv", "")
	s.fails("import shops north.csv", "to name its kind")
	s.ok("table open shops", "")
	s.ok("get shops id=2 --json", `"50667"`)
}
