package test

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

var repository = os.DirFS("..")

// filesEndingIn returns the text of each such file, by its path.
func filesEndingIn(t *testing.T, tree fs.FS, suffix string) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules"):
			return fs.SkipDir
		case entry.IsDir() || !strings.HasSuffix(name, suffix):
			return nil
		}
		text, err := fs.ReadFile(tree, name)
		files[name] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestEveryTestThatADocumentNamesExists(t *testing.T) {
	const name = `((?:Test|Fuzz|Benchmark)[A-Z]\w*)`
	declared, named := regexp.MustCompile(`(?m)^func `+name), regexp.MustCompile(`\b`+name)
	exists := map[string]bool{}
	for _, code := range filesEndingIn(t, repository, "_test.go") {
		for _, test := range declared.FindAllStringSubmatch(code, -1) {
			exists[test[1]] = true
		}
	}
	for document, text := range filesEndingIn(t, repository, ".md") {
		for _, test := range named.FindAllString(text, -1) {
			if !exists[test] {
				t.Errorf("%s names %s, which does not exist", document, test)
			}
		}
	}
}

var (
	fenced = regexp.MustCompile("(?ms)^```.*?^```")
	inline = regexp.MustCompile("`[^`\n]*`")
)

// anchorsOf names a document's headings as GitHub does.
func anchorsOf(text string) map[string]bool {
	heading, dropped := regexp.MustCompile(`(?m)^#+ (.*)$`), regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN_ -]`)
	anchors := map[string]bool{}
	for _, title := range heading.FindAllStringSubmatch(fenced.ReplaceAllString(text, ""), -1) {
		plain := strings.ReplaceAll(dropped.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-")
		anchor := plain
		for n := 1; anchors[anchor]; n++ {
			anchor = plain + "-" + strconv.Itoa(n)
		}
		anchors[anchor] = true
	}
	return anchors
}

func TestEveryLinkBetweenDocumentsResolves(t *testing.T) { checkLinks(t, repository) }

func TestEveryLinkInThePackagedGuidesResolves(t *testing.T) {
	dir := t.TempDir()
	if output, err := exec.CommandContext(t.Context(), "go", "run", "../deploy/manual", "..", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	checkLinks(t, os.DirFS(dir))
}

func checkLinks(t *testing.T, tree fs.FS) {
	relativeLink := regexp.MustCompile(`\]\(([^):\s]+)\)`)
	documents := filesEndingIn(t, tree, ".md")
	for document, text := range documents {
		prose := inline.ReplaceAllString(fenced.ReplaceAllString(text, ""), "")
		for _, link := range relativeLink.FindAllStringSubmatch(prose, -1) {
			file, anchor, _ := strings.Cut(link[1], "#")
			target := document
			if file != "" {
				target = path.Join(path.Dir(document), file)
			}
			if _, err := fs.Stat(tree, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", document, link[1])
			} else if anchor != "" && !anchorsOf(documents[target])[anchor] {
				t.Errorf("%s links to %s, which has no such heading", document, link[1])
			}
		}
	}
}
