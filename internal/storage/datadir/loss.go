package datadir

import (
	"fmt"
	"os"
	"regexp"

	"github.com/ledgerline/ledgerline/internal/sys/durable"
)

// lossFile holds the name of a loss that has stopped the node. An operator accepts the loss by that name, which the
// next start uses up. So consent that stays in a node's settings accepts no later loss.
const lossFile = "LOSS"

var lossName = regexp.MustCompile(`^loss-[0-9a-f]{16}$`)

// IsLossName reports whether NameLoss may have returned a text.
func IsLossName(text string) bool { return lossName.MatchString(text) }

// NameLoss durably names the loss that stops the node. The name stays until it is accepted.
func (f *Dir) NameLoss() (string, error) {
	if text, _ := os.ReadFile(f.path(lossFile)); lossName.Match(text) { // One that cannot be read is replaced.
		return string(text), nil
	}
	name := fmt.Sprintf("loss-%016x", RandomID())
	return name, f.replace(lossFile, []byte(name))
}

// AcceptLoss reports whether a name is that of the loss which has stopped the node, and if so durably uses it up.
func (f *Dir) AcceptLoss(name string) (bool, error) {
	if text, _ := os.ReadFile(f.path(lossFile)); name == "" || string(text) != name {
		return false, nil
	}
	if err := os.Remove(f.path(lossFile)); err != nil {
		return false, err
	}
	return true, durable.SyncDir(f.dir)
}
