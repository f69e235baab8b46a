package sim

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// -planted shows that the checks can fail: one hunt found a check that had stopped checking. It is off since it takes
// several minutes on a dozen cores. Turn it on after changing the simulation, the checker or a safety rule.
// See journal/testing/planted-bugs.md.
var planted = flag.Bool("planted", false, "build each planted bug, and see that the simulation catches it")

// -by-schedules shows that the schedules alone are still sharp. It is off since the bugs that it concerns take up to
// thousands of seeds each. Turn it on, with -planted, after changing the faults or the load of the simulation.
// See journal/testing/planted-bugs.md.
var bySchedules = flag.Bool("by-schedules", false, "hunt with schedules even where a test is quicker")

var huntSchedules = flag.Int("hunt-schedules", 20_000, "how many seeds a planted bug may hide for")

// A planted bug may hide for so long. The time also ends a schedule that the bug has sent into a loop.
const huntTime = 20 * time.Minute

// A bug is a file in testdata/planted. Its lines are
//
//	text              what the bug is
//	caught: REGEXP    what the simulation must say, so that a mere slip in the patch does not count
//	by: TEST [PATH]   the test that is aimed at it, if schedules seldom meet it, and its package unless it is this one
//	says: REGEXP      what that test must say, where schedules catch the bug too and say something else
//	kind: KINDS       if given, the hunt plays only such seeds (see -kind), which saves time and changes no schedule
//	in: PATH          starts an edit to that file
//	- TEXT            lines that must occur there exactly once, however indented
//	+ TEXT            lines that take their place
type bug struct {
	name, caught, says, kind string
	// test is empty unless one is aimed at the bug. It is in the folder testDir.
	test, testDir string
	edits         []*edit
}

type edit struct {
	path     string
	old, new []string
}

// TestPlantedBugs shows that the checks can fail. The bugs go in through the compiler's overlay, so the product's
// files never hold them. Without -planted it checks only that each still fits the code, and that they compile.
func TestPlantedBugs(t *testing.T) {
	t.Parallel()
	var bugs []bug
	for _, file := range must(filepath.Glob("testdata/planted/*.txt")) {
		b := parseBug(string(must(os.ReadFile(file))))
		b.name = strings.TrimSuffix(filepath.Base(file), ".txt")
		bugs = append(bugs, b)
	}
	files, switched := plantBehindSwitches(bugs)
	common := newOverlay(t, files)
	if err := common.compile(); err != nil {
		t.Fatalf("a bug no longer compiles, so edit it: %v", err)
	}
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			files, err := b.plant()
			if err != nil {
				t.Fatal(err)
			}
			if b.test != "" && !b.testExists() {
				t.Fatalf("the bug names %s, which is gone", b.test)
			}
			if *plantedChaos > 0 {
				huntWithChaos(t, newOverlay(t, files).path)
			}
			if !*planted {
				return
			}
			if t.Parallel(); switched[b.name] {
				b.hunt(t, common)
			} else {
				b.hunt(t, newOverlay(t, files))
			}
		})
	}
}

func parseBug(text string) (b bug) {
	var e *edit
	for line := range strings.Lines(text) {
		word, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		switch word {
		case "caught:":
			b.caught = rest
		case "by:":
			test, path, _ := strings.Cut(rest, " ")
			b.test, b.testDir = test, "../../../"+cmp.Or(path, "internal/lab/sim")
		case "says:":
			b.says = rest
		case "kind:":
			b.kind = rest
		case "in:":
			e = &edit{path: rest}
			b.edits = append(b.edits, e)
		case "-":
			e.old = append(e.old, regexp.QuoteMeta(strings.TrimSpace(rest)))
		case "+":
			e.new = append(e.new, rest)
		}
	}
	return b
}

func (b bug) testExists() bool {
	return slices.ContainsFunc(must(filepath.Glob(b.testDir+"/*_test.go")), func(file string) bool {
		return strings.Contains(string(must(os.ReadFile(file))), "func "+b.test+"(")
	})
}

// plant returns the files that the bug changes.
func (b bug) plant() (sources, error) {
	files := sources{}
	for _, e := range b.edits {
		path := must(filepath.Abs(filepath.Join("../../..", e.path)))
		if files[path] == "" {
			code, err := os.ReadFile(path)
			if err != nil {
				return nil, fmt.Errorf("the bug no longer fits, so edit it: %w", err)
			}
			files[path] = string(code)
		}
		old := regexp.MustCompile(strings.Join(e.old, `\s*`))
		if n := len(old.FindAllString(files[path], -1)); n != 1 {
			return nil, fmt.Errorf("the bug no longer fits, so edit it: %s has %d places that match\n%s", e.path, n, old)
		}
		files[path] = old.ReplaceAllLiteralString(files[path], strings.Join(e.new, "\n"))
	}
	return files, nil
}

// hunt runs the test that is aimed at the bug, or else schedules, in a build that has it.
func (b bug) hunt(t *testing.T, in *overlay) {
	if b.says != "" && *bySchedules {
		b.test, b.testDir = "", ""
	} else if b.says != "" {
		b.caught = b.says
	}
	dir := cmp.Or(b.testDir, ".")
	binary, err := in.testBinary(dir)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), huntTime)
	defer cancel()
	run := exec.CommandContext(ctx, binary, "-test.run", "^"+cmp.Or(b.test, "TestSchedules")+"$")
	// Many hunts run side by side, so each takes only two cores.
	run.Dir, run.Env = dir, append(os.Environ(), switchVariable+"="+b.name, "GOMAXPROCS=2")
	catcher := `--- FAIL: (` + b.test + `)`
	if b.test == "" {
		catcher = `(seed \d+) \(replay`
		run.Args = append(run.Args, "-schedules", fmt.Sprint(*huntSchedules), "-kind", b.kind)
		run.Args = append(run.Args, "-failures", "1", "-only", b.caught)
	}
	output, err := run.CombinedOutput()
	said := regexp.MustCompile(`(?s)` + catcher + `.*?((?-s:(` + b.caught + `).*))`).FindSubmatch(output)
	if err == nil || said == nil {
		t.Fatalf("not caught (%v):\n%.5000s", err, output)
	}
	t.Logf("caught by %s: %s", said[1], said[2])
}
