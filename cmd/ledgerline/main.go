// Command ledgerline runs a node or a local cluster, and talks to one.
package main

import (
	"os"

	"github.com/ledgerline/ledgerline/internal/cli"
)

func main() { os.Exit(cli.Main()) }
