package backup_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// guide runs the numbered steps of docs/standby.md. Either cluster may play the east.
type guide struct {
	east, west rig
	swapped    bool
	dir        string
	env        []string
}

// running is a step's command.
type running struct {
	rig
	cmd    *exec.Cmd
	output string
	ended  chan struct{}
	err    error
}

func (g guide) reversed() guide {
	g.east, g.west, g.swapped = g.west, g.east, !g.swapped
	return g
}

func (g guide) start(step int, env ...string) *running {
	r := g.east
	r.Helper()
	text, err := os.ReadFile("../../docs/standby.md")
	r.check(err)
	found := regexp.MustCompile(fmt.Sprintf("(?m)^%d\\. .*`ledgerline( [^`]*)`$", step)).FindSubmatch(text)
	if found == nil {
		r.Fatalf("step %d has no command", step)
	}
	line := string(found[1])
	if g.swapped {
		line = strings.NewReplacer("/east", "/west", "/west", "/east").Replace(line)
	}
	out, err := os.CreateTemp(g.dir, "step")
	r.check(err)
	defer out.Close()
	p := &running{rig: r, cmd: exec.CommandContext(r.Context(), "sh", "-c", `exec "$0"`+line, localtest.Binary(r)), output: out.Name(), ended: make(chan struct{})}
	p.cmd.Env = slices.Concat(os.Environ(), g.env, env,
		[]string{"EAST=" + g.east.cluster.Addresses()[0], "WEST=" + g.west.cluster.Addresses()[0], "GORACE=atexit_sleep_ms=0"})
	p.cmd.Dir, p.cmd.Stdout, p.cmd.Stderr = g.dir, out, out
	r.check(p.cmd.Start())
	go func() {
		p.err = p.cmd.Wait()
		close(p.ended)
	}()
	r.Cleanup(func() {
		if <-p.ended; r.Failed() {
			r.Logf("ledgerline%s said:\n%s", line, p.said())
		}
	})
	return p
}

func (p *running) said() string {
	text, _ := os.ReadFile(p.output)
	return string(text)
}

func (p *running) says(want string) *running {
	p.Helper()
	eventually(p, "a command says "+want, func() bool {
		select {
		case <-p.ended:
			if !strings.Contains(p.said(), want) {
				p.Fatalf("%q ended with %v, and did not say %q", p.cmd.Args, p.err, want)
			}
		default:
		}
		return strings.Contains(p.said(), want)
	})
	return p
}

func (p *running) succeeds(want string) string {
	p.Helper()
	<-p.ended
	p.check(p.err)
	return p.says(want).said()
}

func (p *running) kill() {
	_ = p.cmd.Process.Kill() // It may have ended.
	<-p.ended
}

const complete, following = "Following changes", "The standby serves reads"

func TestTheShopMovesToTheStandbyAndBackByTheGuide(t *testing.T) {
	t.Parallel()
	g := guide{east: newRig(t, local.Config{}), west: newRig(t, local.Config{}), dir: t.TempDir()}
	g.env = []string{"AWS_ENDPOINT_URL=" + startS3(t), "AWS_REGION=local"}
	s := newShop(g.east)
	stop := s.open(g.east, g.west)
	backup := g.start(1).says(complete)
	follower := g.start(2).says(following)
	g.start(3).succeeds("This cluster is a standby")

	planned := func() {
		s.await(400)
		g.start(4).succeeds("has all that it took")
		g.start(5).succeeds("Promoted with every write")
		follower.succeeds("has taken over")
		stop()
		for _, lost := range s.moveTo(g.west, time.Now()) {
			if !lost.acked.IsZero() {
				t.Fatalf("a planned switch has lost %v", lost.items)
			}
		}
		stop = s.open(g.west, g.east)
		backup.kill()
		backup = g.start(6).says(complete)
		follower = g.start(7).says(following)
		g = g.reversed()
	}

	unplanned := func() {
		s.await(400)
		follower.kill()
		s.await(200)
		backup.kill()
		s.await(200) // These writes are only in the first cluster.
		for i := range g.east.cluster.Nodes() {
			g.east.cluster.Kill(i)
		}
		said := g.start(5).succeeds("Promoted as of")
		stop()
		moment := regexp.MustCompile(`\d{4}-\S+Z`).FindString(said)
		cut, err := time.Parse(time.RFC3339Nano, moment)
		g.east.check(err)
		lost := s.moveTo(g.west, cut)
		backup = g.start(6).says(complete)

		for i := range g.east.cluster.Nodes() {
			g.east.check(g.east.cluster.Restart(i))
		}
		g.start(11, "ID=1").says("run `ledgerline demote` there first")
		g.start(4).succeeds("has all that it took")
		refusal := g.start(7).says("backup changes --from PLACE --after " + moment).says("--replace=").said()
		g.start(10, "MOMENT="+moment).succeeds("")
		checkLaterWrites(g.east, filepath.Join(g.dir, "later.jsonl"), lost)
		follower = g.start(11, "ID="+lossNamedIn(refusal)).says(following)
		stop = s.open(g.west, g.east)
		g = g.reversed()
	}

	t.Log("Both sides split their tables, and lose a node.")
	for _, r := range []rig{g.east, g.west} {
		r.check(r.Table("accounts").Reshard(t.Context(), 5))
		r.cluster.Kill(2)
		r.check(r.cluster.Restart(2))
		r.check(r.Table("accounts").AwaitResharded(t.Context(), nil))
	}
	planned()
	planned()
	unplanned()
	planned()
	if said := follower.said(); strings.Contains(said, "ledgerline:") {
		t.Errorf("the follower warned: %s", said)
	}
}

func checkLaterWrites(r rig, file string, lost []shopWrite) {
	r.Helper()
	text, err := os.ReadFile(file)
	r.check(err)
	saved := map[itemKey][]item{}
	for line := range bytes.Lines(text) {
		var change struct {
			Table       string
			Key, Record item
		}
		r.check(json.Unmarshal(line, &change))
		key := itemKey{change.Table, change.Key.ID}
		saved[key] = append(saved[key], change.Record)
	}
	for _, write := range lost {
		for key, it := range write.items {
			if len(saved[key]) > 0 && saved[key][0] == it {
				saved[key] = saved[key][1:]
			} else if !write.acked.IsZero() {
				r.Fatalf("the later writes of %v go on with %v, and not with %v", key, saved[key], it)
			}
		}
	}
	for key, left := range saved {
		if len(left) > 0 {
			r.Errorf("the later writes of %v also have %v", key, left)
		}
	}
	if len(lost) < 100 {
		r.Errorf("only %d writes came after the cut", len(lost))
	}
}
