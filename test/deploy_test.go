package test

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

// Kubernetes refuses a StatefulSet that breaks this rule, but a check against its schema does not.
func TestTheStatefulSetDeclaresEveryVolumeThatItMounts(t *testing.T) {
	type named struct{ Name string }
	type container struct {
		Mounts []named `yaml:"volumeMounts"`
	}
	var object struct {
		Kind string
		Spec struct {
			Claims   []struct{ Metadata named } `yaml:"volumeClaimTemplates"`
			Template struct {
				Spec struct {
					Containers []container
					Init       []container `yaml:"initContainers"`
					Volumes    []named
				}
			}
		}
	}
	file, err := repository.Open("deploy/kubernetes.yaml")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for objects := yaml.NewDecoder(file); object.Kind != "StatefulSet"; {
		if err := objects.Decode(&object); errors.Is(err, io.EOF) {
			t.Fatal("there is no StatefulSet")
		} else if err != nil {
			t.Fatal(err)
		}
	}
	pod := object.Spec.Template.Spec
	if len(object.Spec.Claims) == 0 {
		t.Error("no volume outlasts its pod")
	}
	for _, claim := range object.Spec.Claims {
		pod.Volumes = append(pod.Volumes, claim.Metadata)
	}
	for _, c := range slices.Concat(pod.Init, pod.Containers) {
		for _, mount := range c.Mounts {
			if !slices.Contains(pod.Volumes, mount) {
				t.Errorf("the volume %s is mounted, but not declared", mount.Name)
			}
		}
	}
}

func TestTheUnitsFilterFailsACallAndKillsNoNode(t *testing.T) {
	unit, err := fs.ReadFile(repository, "deploy/ledgerline.service")
	if err != nil || !strings.Contains(string(unit), "\nSystemCallErrorNumber=EPERM\n") {
		t.Errorf("a call that an older systemd does not list would end the node: %v", err)
	}
}
