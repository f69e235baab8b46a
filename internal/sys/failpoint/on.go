//go:build failpoints

package failpoint

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

var armed struct {
	sync.Mutex
	readAt  time.Time
	actions map[string][]string
}

// path arms the failpoints of one process. The gain was not measured. Unset, nothing is armed, so this build can also run undisturbed. Set
// it for each node that a test is to strike. No journal entry treats it.
var path = os.Getenv("LEDGERLINE_FAILPOINTS")

// Enabled says whether this build has failpoints.
const Enabled = true

// Hit marks a step.
func Hit(name string) { Skip(name) }

// Skip marks a step, and reports whether to leave it out.
func Skip(name string) bool {
	switch action := lookUp(name); {
	case len(action) == 1 && action[0] == "exit":
		_ = os.Remove(path)
		fmt.Fprintln(os.Stderr, "exiting at failpoint", name)
		os.Exit(137)
	case len(action) == 2 && action[0] == "sleep":
		d, _ := time.ParseDuration(action[1])
		time.Sleep(d)
	case len(action) == 1 && action[0] == "skip":
		return true
	}
	return false
}

// SkipAt is Skip for a step that may also be armed at one shard alone, as NAME@SHARD.
func SkipAt(name string, shard uint32) bool { return Skip(name) || Skip(fmt.Sprint(name, "@", shard)) }

func lookUp(name string) []string {
	armed.Lock()
	defer armed.Unlock()
	if path != "" && time.Since(armed.readAt) > 20*time.Millisecond {
		text, _ := os.ReadFile(path) // No file means that nothing is armed.
		armed.readAt, armed.actions = time.Now(), map[string][]string{}
		for line := range strings.Lines(string(text)) {
			if words := strings.Fields(line); len(words) > 1 {
				armed.actions[words[0]] = words[1:]
			}
		}
	}
	return armed.actions[name]
}
