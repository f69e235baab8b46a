// Command manual copies the guides and the files for deployment from a clone into a new directory, from which the
// packages take them. A link to anything else would lead nowhere, so it becomes the file's path in the source.
package main

import (
	"fmt"
	"io/fs"
	"log"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	patterns = []string{"LICENSE", "README.md", "CHANGELOG.md", "docs/*", "deploy/*.*", "api/*.proto", "api/openapi.yaml", "clients/python/README.md"}
	// A link has its text, a relative path, and perhaps a heading.
	link = regexp.MustCompile(`\[([^\[\]]+)\]\(([^):#\s]+)(#[^)]*)?\)`)
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: manual CLONE DIR")
	}
	if err := write(os.DirFS(os.Args[1]), os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func write(clone fs.FS, dir string) error {
	var names []string
	for _, pattern := range patterns {
		matches, _ := fs.Glob(clone, pattern)
		if len(matches) == 0 {
			return fmt.Errorf("the clone has no %s", pattern)
		}
		names = append(names, matches...)
	}
	for _, name := range names {
		content, err := fs.ReadFile(clone, name)
		if err != nil {
			return err
		}
		if path.Ext(name) == ".md" {
			content = []byte(keepLinksWithin(names, path.Dir(name), string(content)))
		}
		file := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(file, content, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func keepLinksWithin(names []string, folder, document string) string {
	return link.ReplaceAllStringFunc(document, func(whole string) string {
		parts := link.FindStringSubmatch(whole)
		text, target := parts[1], path.Join(folder, parts[2])
		switch {
		case slices.Contains(names, target):
			return whole
		case strings.Trim(text, "`/") == target:
			return text + " (in the source)"
		default:
			return fmt.Sprintf("%s (`%s` in the source)", text, target)
		}
	})
}
