package cli_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func TestTwoCSVFilesGiveAnOfflineTablesColumnOneKind(t *testing.T) {
	t.Parallel()
	s := newShell(t, localtest.Start(t, local.Config{Nodes: 1}))
	s.write("east.csv", "id,postcode\n1,01067\n")
	s.write("west.csv", "id,postcode\n2,50667\n")
	s.ok("table create shops --shards 1 --offline", "")
	s.ok("import shops east.csv", "")
	refused := s.command("import shops west.csv").Run() != nil
	s.ok("table open shops", "")
	var mixed error
	if !refused && !strings.Contains(s.ok("get shops id=2 --json", ""), `"50667"`) {
		mixed = errors.New("one postcode is text, and the other a number")
	}
	xfail.Known(t, "CSV files can give an offline table's column two kinds", mixed)
}
