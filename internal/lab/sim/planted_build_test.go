package sim

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

// To build the simulation takes far longer than to catch most bugs. So the bugs share one build, in which a function
// begins with a copy of its body for each bug that changes it. A variable of the environment names the bug that is on.
const switchVariable = "LEDGERLINE_PLANTED_BUG"

// sources holds the text of some Go files, by their absolute paths.
type sources map[string]string

// plantBehindSwitches returns the files of the shared build, and the names of the bugs in it.
// It leaves out a bug that does not fit, or that changes more than the bodies of functions.
func plantBehindSwitches(bugs []bug) (files sources, switched map[string]bool) {
	files, switched = sources{}, map[string]bool{}
	originals := map[string]*outline{}
	for _, b := range bugs {
		changed, err := b.plant()
		variants, switchable := map[string]*outline{}, err == nil
		for path, code := range changed {
			if originals[path] == nil {
				originals[path] = outlineOf(string(must(os.ReadFile(path))))
			}
			variants[path] = outlineOf(code)
			switchable = switchable && originals[path].canSwitchTo(variants[path])
		}
		if switched[b.name] = switchable; switchable {
			for path, variant := range variants {
				originals[path].addSwitches(b.name, variant)
			}
		}
	}
	for path, o := range originals {
		files[path] = o.String()
		files[filepath.Join(filepath.Dir(path), "planted_switch.go")] = fmt.Sprintf(
			"package %s\nimport \"os\"\nvar plantedBug = os.Getenv(%q)\n", o.packageName, switchVariable)
	}
	return files, switched
}

// outline is a Go file, cut at the bodies of its functions.
type outline struct {
	packageName string
	functions   []function
	rest        string
}

type function struct {
	// before is all the text between the last function's body and this one's.
	before, results, body string
	// switches is the code that leads to the bugs' bodies.
	switches string
}

// outlineOf finds no functions in a file that does not parse.
func outlineOf(code string) *outline {
	file, err := parser.ParseFile(token.NewFileSet(), "", code, parser.SkipObjectResolution)
	if err != nil {
		return &outline{rest: code}
	}
	text := func(from, to token.Pos) string { return code[from-file.FileStart : to-file.FileStart] }
	o, done := &outline{packageName: file.Name.Name}, file.FileStart
	for _, declaration := range file.Decls {
		if d, ok := declaration.(*ast.FuncDecl); ok && d.Body != nil {
			f := function{before: text(done, d.Body.Lbrace+1), body: text(d.Body.Lbrace+1, d.Body.Rbrace)}
			if results := d.Type.Results; results != nil {
				f.results = text(results.Pos(), results.End())
			}
			o.functions, done = append(o.functions, f), d.Body.Rbrace
		}
	}
	o.rest = text(done, file.FileEnd)
	return o
}

// canSwitchTo reports whether another file differs only in bodies that would do the same inside a function literal.
func (o *outline) canSwitchTo(variant *outline) bool {
	return o.rest == variant.rest && slices.EqualFunc(o.functions, variant.functions, func(f, g function) bool {
		return f.before == g.before && (f.body == g.body || !strings.Contains(g.body, " recover()"))
	})
}

// addSwitches marks each copy with a line directive, so that the compiler's errors name the bug.
func (o *outline) addSwitches(name string, variant *outline) {
	for i, f := range variant.functions {
		if f.body == o.functions[i].body {
			continue
		}
		call := fmt.Sprintf("func() %s { /*line %s.txt:1*/ %s}()", f.results, name, f.body)
		if f.results == "" {
			call += "; return"
		} else {
			call = "return " + call
		}
		o.functions[i].switches += fmt.Sprintf("if plantedBug == %q { %s };", name, call)
	}
}

func (o *outline) String() string {
	var code strings.Builder
	for _, f := range o.functions {
		code.WriteString(f.before + f.switches + f.body)
	}
	return code.String() + o.rest
}

// overlay has the compiler read some files in the place of the product's.
type overlay struct {
	path     string
	packages []string
	// builds holds, for each package's folder, a function that builds its tests once.
	builds sync.Map
}

func newOverlay(t *testing.T, files sources) *overlay {
	dir, replace, o := t.TempDir(), map[string]string{}, &overlay{}
	write := func(name string, data []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for path, code := range files {
		replace[path] = write(fmt.Sprint(len(replace), ".go"), []byte(code))
		o.packages = append(o.packages, filepath.Dir(path))
	}
	o.path = write("overlay.json", must(json.Marshal(map[string]any{"Replace": replace})))
	return o
}

func (o *overlay) compile() error { return o.runGo("build", o.packages...) }

// testBinary returns the path of a program that has the tests of a package.
func (o *overlay) testBinary(dir string) (string, error) {
	dir = must(filepath.Abs(dir))
	build, _ := o.builds.LoadOrStore(dir, sync.OnceValues(func() (string, error) {
		binary := filepath.Join(must(os.MkdirTemp(filepath.Dir(o.path), "")), "test")
		return binary, o.runGo("test", "-c", "-vet", "off", "-ldflags", "-s -w", "-o", binary, dir)
	}))
	return build.(func() (string, error))()
}

func (o *overlay) runGo(verb string, args ...string) error {
	args = append([]string{verb, "-overlay", o.path}, args...)
	if output, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}
