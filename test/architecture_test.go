package test

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
)

// rowsOf reads the table of folders, and returns the row of each one in its first column.
func rowsOf(document string) map[string]int {
	rows, quoted := map[string]int{}, regexp.MustCompile("`([^`]+)`")
	_, table, _ := strings.Cut(document, "## Packages")
	for row, cell := range regexp.MustCompile("(?m)^\\| `[^|]*").FindAllString(table, -1) {
		for _, name := range quoted.FindAllStringSubmatch(cell, -1) {
			rows[path.Clean(name[1])] = row
		}
	}
	return rows
}

func TestImportsPointDownTheListInArchitecture(t *testing.T) {
	const module = "github.com/ledgerline/ledgerline/"
	document, err := os.ReadFile("../ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	rows := rowsOf(string(document))
	for folder := range rows {
		if _, err := os.Stat("../" + folder); err != nil {
			t.Errorf("it lists %s, which does not exist", folder)
		}
	}
	rowOf := func(pkg string) int {
		for folder := strings.TrimPrefix(pkg, module); folder != "."; folder = path.Dir(folder) {
			if row, listed := rows[folder]; listed {
				return row
			}
		}
		t.Fatalf("it does not list %s", pkg)
		return 0
	}
	packages, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(packages)) {
		names := strings.Fields(line)
		row := rowOf(names[0])
		for _, imported := range names[1:] {
			if strings.HasPrefix(imported, module) && rowOf(imported) < row {
				t.Errorf("%s imports %s, which is above it", names[0], imported)
			}
			if strings.HasPrefix(names[0], module+"internal/replication") && strings.HasPrefix(imported, module+"internal/shard/") {
				t.Errorf("%s imports %s, and may know only the contract", names[0], imported)
			}
		}
	}
}
