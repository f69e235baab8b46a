package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/ledgerline/ledgerline/api"
)

const crashesFile = "crashes"

// crashes implements replica.Crashes by a file with a line for each crash. That names the program, so that another one tries
// again. To lose the file costs two more crashes, so its errors are only logged.
type crashes struct {
	path, program string
	log           *slog.Logger
	repeated      map[api.ReplicaID]bool

	mu    sync.Mutex
	lines []string
}

func openCrashes(dir, program string, log *slog.Logger) *crashes {
	c := &crashes{path: filepath.Join(dir, crashesFile), program: program, log: log, repeated: map[api.ReplicaID]bool{}}
	text, _ := os.ReadFile(c.path)
	seen := map[string]bool{}
	for line := range strings.Lines(string(text)) {
		var by string
		var replica api.ReplicaID
		var index uint64
		if _, err := fmt.Sscanf(line, "%s %d %d\n", &by, &replica, &index); err == nil && by == program {
			c.repeated[replica] = c.repeated[replica] || seen[line]
			seen[line], c.lines = true, append(c.lines, line)
		}
	}
	return c
}

// thisProgram tells builds apart by their files, since not all have a version.
func thisProgram() string {
	path, _ := os.Executable()
	info, err := os.Stat(path)
	if err != nil {
		return "unknown"
	}
	return fmt.Sprintf("%x-%x", info.Size(), info.ModTime().UnixNano())
}

func (c *crashes) Repeated(replica api.ReplicaID) bool { return c.repeated[replica] }

func (c *crashes) Note(replica api.ReplicaID, index uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lines = append(c.lines, fmt.Sprintln(c.program, uint64(replica), index))
	if err := os.WriteFile(c.path, []byte(strings.Join(c.lines, "")), 0o600); err != nil {
		c.log.Warn("cannot note the entry at which the node crashes", "error", err)
	}
}
