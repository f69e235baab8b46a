package test

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/internal/meta/version"
)

func TestEveryPartOfTheReleaseHasItsVersion(t *testing.T) {
	for path, line := range map[string]string{
		"CHANGELOG.md":                    "# Changelog\n\n## " + version.Release,
		".goreleaser.yaml":                `version_template: "` + version.Release + "+",
		"clients/python/pyproject.toml":   `version = "` + version.Release + `"`,
		"clients/typescript/package.json": `"version": "` + version.Release + `"`,
	} {
		if text, err := fs.ReadFile(repository, path); err != nil || !strings.Contains(string(text), line) {
			t.Errorf("%s lacks %q (%v)", path, line, err)
		}
	}
}
