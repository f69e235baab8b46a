package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// -planted shows that the checks can fail: one hunt found a check that had stopped checking. It is off since it is slow: 103 bugs took
// five minutes on 11 cores. Turn it on after changing the simulation, the checker or a safety rule. See journal/testing/planted-bugs.md.
var planted = flag.Bool("planted", false, "build each planted bug, and see that the simulation catches it")

// A planted bug may hide for so many seeds, and so long. The time also ends a schedule that the bug has sent into a loop.
const huntSchedules, huntTime = 20_000, "20m"

// A bug is a file in testdata/planted. Its lines are
//
//	text              what the bug is
//	caught: REGEXP    what the simulation must say, so that a mere slip in the patch does not count
//	by: TEST [PATH]   the test that is aimed at it, if schedules seldom meet it, and its package unless it is this one
//	kind: KINDS       if given, the hunt plays only such seeds (see -kind), which saves time and changes no schedule
//	in: PATH          starts an edit to that file
//	- TEXT            lines that must occur there exactly once, however indented
//	+ TEXT            lines that take their place
type bug struct {
	caught, kind string
	// test is empty unless one is aimed at the bug. It is in the folder testDir.
	test, testDir string
	edits         []*edit
}

type edit struct {
	path     string
	old, new []string
}

// TestPlantedBugs shows that the checks can fail. The bugs go in through the
// compiler's overlay, so the product's files never hold them. Without -planted
// it checks only that each still fits the code.
func TestPlantedBugs(t *testing.T) {
	for _, file := range must(filepath.Glob("testdata/planted/*.txt")) {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".txt"), func(t *testing.T) {
			b := parseBug(string(must(os.ReadFile(file))))
			overlay := b.plant(t)
			if b.test != "" && !slices.ContainsFunc(must(filepath.Glob(b.testDir+"/*_test.go")), func(file string) bool {
				return strings.Contains(string(must(os.ReadFile(file))), "func "+b.test+"(")
			}) {
				t.Fatalf("the bug names %s, which is gone", b.test)
			}
			if *planted {
				b.hunt(t, overlay)
			}
			if *plantedChaos > 0 {
				huntWithChaos(t, overlay)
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

// plant returns the path of an overlay that has the bug.
func (b bug) plant(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	write := func(path string, data []byte) {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for i, e := range b.edits {
		path := must(filepath.Abs(filepath.Join("../../..", e.path)))
		if replace[path] == "" {
			replace[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
			write(replace[path], must(os.ReadFile(path)))
		}
		code, old := must(os.ReadFile(replace[path])), regexp.MustCompile(strings.Join(e.old, `\s*`))
		if n := len(old.FindAll(code, -1)); n != 1 {
			t.Fatalf("the bug no longer fits, so edit it: %s has %d places that match\n%s", e.path, n, old)
		}
		write(replace[path], old.ReplaceAllLiteral(code, []byte(strings.Join(e.new, "\n"))))
	}
	overlay := filepath.Join(dir, "overlay.json")
	write(overlay, must(json.Marshal(map[string]any{"Replace": replace})))
	return overlay
}

func (b bug) hunt(t *testing.T, overlay string) {
	if b.test != "" {
		output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet", "off", "-run", "^"+b.test+"$", b.testDir).CombinedOutput()
		said := regexp.MustCompile(`(?s)--- FAIL: ` + b.test + `.*?((?-s:(` + b.caught + `).*))`).FindSubmatch(output)
		if err == nil || said == nil {
			t.Fatalf("not caught:\n%s", output)
		}
		t.Logf("caught by %s: %s", b.test, said[1])
		return
	}
	output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet", "off", "-timeout", "0", "-v", "-run", "^TestSchedules$", ".",
		"-schedules", fmt.Sprint(huntSchedules), "-kind", b.kind, "-failures", "1", "-only", b.caught).CombinedOutput()
	seed := regexp.MustCompile(`(seed \d+) \(replay`).FindSubmatchIndex(output)
	if seed == nil {
		t.Fatalf("not caught:\n%s", output)
	}
	t.Logf("caught by %s: %s", output[seed[2]:seed[3]], regexp.MustCompile(`(`+b.caught+`).*`).Find(output[seed[1]:]))
}
