package memory

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
)

// In a build with cgo the engine takes its cached blocks from the C library. Left to itself glibc keeps large blocks
// once they are freed, in each of many arenas, and so holds the engine's share several times over.
// Without any C its settings can only be given in the environment with which a program starts.
var mallocSettings = [][2]string{{"MALLOC_MMAP_THRESHOLD_", "131072"}, {"MALLOC_ARENA_MAX", "2"}}

// restarted marks the second start. The settings cannot: glibc's loader may remove them, if the binary has been given capabilities.
const restarted = "LEDGERLINE_RESTARTED=1"

// TuneMalloc starts the program again under the same process id, if it uses malloc and lacks some of those settings.
// So it must come before anything else is done. It returns an error if that has failed.
func TuneMalloc() error {
	if !usesMalloc {
		return nil
	}
	env, err := tuned(os.Environ())
	if env == nil {
		return err
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, env)
}

// tuned returns the environment with which to start again, or nil.
func tuned(env []string) ([]string, error) {
	var lacking []string
	for _, setting := range mallocSettings {
		if !slices.ContainsFunc(env, func(given string) bool { return strings.HasPrefix(given, setting[0]+"=") }) {
			lacking = append(lacking, setting[0]+"="+setting[1])
		}
	}
	switch {
	case lacking == nil:
		return nil, nil
	case slices.Contains(env, restarted):
		return nil, errors.New("the C library takes no settings for this binary; build it with CGO_ENABLED=0")
	}
	return slices.Concat(env, lacking, []string{restarted}), nil
}

// forRuntime is the memory that is left to the Go runtime, which does not see what malloc holds.
// That is the block cache, which gets at most a third of the engine's share.
func forRuntime(memory int64) int64 {
	if usesMalloc {
		return memory - Engine(memory)/3
	}
	return memory
}
