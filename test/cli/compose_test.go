package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

// An init at every start would begin an empty cluster whenever the volumes are missing.
func TestTheComposeFileBeginsAClusterOnlyWhenAsked(t *testing.T) {
	text, err := os.ReadFile("../../deploy/compose.yaml")
	if err != nil {
		t.Fatal(err)
	}
	var compose struct {
		Services map[string]struct {
			Command, Profiles []string
			DependsOn         map[string]any `yaml:"depends_on"`
		}
	}
	if err := yaml.Unmarshal(text, &compose); err != nil {
		t.Fatal(err)
	}
	for name, service := range compose.Services {
		if _, awaitsInit := service.DependsOn["init"]; awaitsInit || name == "init" && len(service.Profiles) == 0 {
			t.Errorf("service %s has every start run init", name)
		}
	}
	fresh, used := t.TempDir(), localtest.Start(t, local.Config{Nodes: 1}).Nodes()[0].Dir
	args := compose.Services["init"].Command
	for _, dir := range []string{fresh, used} {
		args[len(args)-1] = dir
		if out, err := exec.CommandContext(t.Context(), localtest.Binary(t), args...).CombinedOutput(); (err == nil) != (dir == fresh) {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	if _, err := os.Stat(filepath.Join(fresh, "INIT")); err != nil {
		t.Errorf("a new directory may not begin a cluster: %v", err)
	}
	if _, err := os.Stat(filepath.Join(used, "INIT")); err == nil {
		t.Error("a directory in use may begin another cluster")
	}
}
