package node

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	crashesFile = "crashes"
	// From a leader's second crash within leadersForgottenAfter on, its replica rests, and for twice as long each time.
	firstRest, longestRest = 30 * time.Second, 30 * time.Minute
	leadersForgottenAfter  = 24 * time.Hour
)

// crashes implements replica.Crashes by a file with a line for each crash. That names the program, so that another one tries
// again. To lose the file costs two more crashes, so its errors are only logged.
type crashes struct {
	path, program string
	log           *slog.Logger
	repeated      map[api.ReplicaID]bool
	rests         map[api.ReplicaID]time.Duration

	mu    sync.Mutex
	lines []string
}

func openCrashes(dir, program string, now time.Time, log *slog.Logger) *crashes {
	c := &crashes{path: filepath.Join(dir, crashesFile), program: program, log: log, repeated: map[api.ReplicaID]bool{}}
	c.rests = map[api.ReplicaID]time.Duration{}
	text, _ := os.ReadFile(c.path)
	seen, nextRest := map[string]bool{}, map[api.ReplicaID]time.Duration{}
	for line := range strings.Lines(string(text)) {
		var by string
		var replica api.ReplicaID
		var index uint64
		var at int64
		if _, err := fmt.Sscanf(line, "%s %d %d\n", &by, &replica, &index); err == nil && by == program {
			c.repeated[replica] = c.repeated[replica] || seen[line]
			seen[line], c.lines = true, append(c.lines, line)
		} else if _, err := fmt.Sscanf(line, "%s %d leading at %d\n", &by, &replica, &at); err == nil && by == program {
			if age := now.Sub(time.Unix(at, 0)).Abs(); age < leadersForgottenAfter { // The clock may have been set back.
				c.rests[replica], c.lines = max(nextRest[replica]-age, 0), append(c.lines, line)
				nextRest[replica] = min(max(2*nextRest[replica], firstRest), longestRest)
			}
		}
	}
	return c
}

// thisProgram tells builds apart by their files, since not all have a version.
func thisProgram() string {
	path, _ := os.Executable()
	return programAt(path)
}

// programAt goes by the start of a file, where Go puts a hash of the build. The file's time would change whenever the same build is installed again.
func programAt(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return "unknown"
	}
	defer file.Close()
	start := make([]byte, 32<<10)
	n, _ := file.ReadAt(start, 0)
	return fmt.Sprintf("%x", sha256.Sum256(start[:n]))[:16]
}

func (c *crashes) Repeated(replica api.ReplicaID) bool { return c.repeated[replica] }

func (c *crashes) Rest(replica api.ReplicaID) time.Duration { return c.rests[replica] }

func (c *crashes) Note(replica api.ReplicaID, index uint64) {
	c.add(fmt.Sprintln(c.program, uint64(replica), index))
}

func (c *crashes) NoteLeading(replica api.ReplicaID) {
	c.add(fmt.Sprintln(c.program, uint64(replica), "leading at", time.Now().Unix()))
}

func (c *crashes) add(line string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lines = append(c.lines, line)
	if err := os.WriteFile(c.path, []byte(strings.Join(c.lines, "")), 0o600); err != nil {
		c.log.Warn("cannot note where the node crashes", "error", err)
	}
}
