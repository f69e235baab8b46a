// Command ledgerline runs a node or a local cluster, and talks to one.
package main

import (
	"fmt"
	"os"

	"github.com/ledgerline/ledgerline/internal/cli"
	"github.com/ledgerline/ledgerline/internal/sys/memory"
)

// Only an init is sure to run on the first thread, and only that passes on the signal that a parent has set for its own death.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		if err := memory.TuneMalloc(); err != nil {
			fmt.Fprintln(os.Stderr, "ledgerline: the node could not restart itself to tune malloc, and may exceed its --memory:", err)
		}
	}
}

func main() { os.Exit(cli.Main()) }
